import pytest
from network_namespace import NamespaceRefusedError, NetworkNamespace

pytest_plugins = ["host_starvation"]


@pytest.fixture
def namespace():
    try:
        with NetworkNamespace() as created:
            yield created
    except NamespaceRefusedError as error:
        pytest.skip(f"cannot create a network namespace: {error}")
