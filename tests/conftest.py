import contextlib
import shutil
import tempfile
from pathlib import Path

import pytest
from network_namespace import NamespaceRefusedError, NetworkNamespace

pytest_plugins = ["host_stalls", "worker_scheduling"]

MEMORY_DIRECTORY = Path("/dev/shm")
MIN_FREE_BYTES = 1 << 30


@contextlib.contextmanager
def create_memory_directory(destination):
    """In memory if there is room, since a sync on a shared disk can take seconds. The files move
    to destination afterwards."""
    if not MEMORY_DIRECTORY.is_dir() or shutil.disk_usage(MEMORY_DIRECTORY).free < MIN_FREE_BYTES:
        yield destination
        return
    with tempfile.TemporaryDirectory(dir=MEMORY_DIRECTORY) as directory:
        yield Path(directory).resolve()
        ignore = shutil.ignore_patterns("cluster", "control.socket")
        shutil.copytree(directory, destination, ignore=ignore, dirs_exist_ok=True)


@pytest.fixture
def tmp_path(tmp_path, request):
    if not request.node.get_closest_marker("real_time"):
        yield tmp_path
        return
    with create_memory_directory(tmp_path) as directory:
        yield directory


@pytest.fixture(scope="module")
def module_directory(tmp_path_factory, request):
    """For a cluster that the tests of a module share."""
    with create_memory_directory(tmp_path_factory.mktemp(request.path.stem)) as directory:
        yield directory


@pytest.fixture
def namespace(tmp_path):
    """Requests tmp_path, so that the processes stop before their files are moved."""
    try:
        with NetworkNamespace() as created:
            yield created
    except NamespaceRefusedError as error:
        pytest.skip(f"cannot create a network namespace: {error}")
