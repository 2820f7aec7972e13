import shutil
import tempfile
from pathlib import Path

import pytest
from network_namespace import NamespaceRefusedError, NetworkNamespace

pytest_plugins = ["host_starvation", "worker_scheduling"]

MEMORY_DIRECTORY = Path("/dev/shm")
MIN_FREE_BYTES = 1 << 30
IN_MEMORY_TEST_DIRECTORIES = {"cluster", "multihost", "promises", "upgrade"}


@pytest.fixture
def tmp_path(tmp_path, request):
    """In memory if there is room, since a sync on a shared disk can take seconds. The files move
    to pytest's own directory afterwards."""
    if (
        request.path.parent.name not in IN_MEMORY_TEST_DIRECTORIES
        or not MEMORY_DIRECTORY.is_dir()
        or shutil.disk_usage(MEMORY_DIRECTORY).free < MIN_FREE_BYTES
    ):
        yield tmp_path
        return
    with tempfile.TemporaryDirectory(dir=MEMORY_DIRECTORY) as directory:
        yield Path(directory).resolve()
        ignore = shutil.ignore_patterns("cluster", "control.socket")
        shutil.copytree(directory, tmp_path, ignore=ignore, dirs_exist_ok=True)


@pytest.fixture
def namespace(tmp_path):
    """Requests tmp_path, so that the processes stop before their files are moved."""
    try:
        with NetworkNamespace() as created:
            yield created
    except NamespaceRefusedError as error:
        pytest.skip(f"cannot create a network namespace: {error}")
