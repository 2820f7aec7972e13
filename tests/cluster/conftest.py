import shutil
import tempfile
from pathlib import Path

import pytest

MEMORY_DIRECTORY = Path("/dev/shm")
MIN_FREE_BYTES = 1 << 30


@pytest.fixture
def tmp_path(tmp_path):
    """In memory if there is room, since a sync on a shared disk can take seconds. The files move
    to pytest's own directory afterwards."""
    if not MEMORY_DIRECTORY.is_dir() or shutil.disk_usage(MEMORY_DIRECTORY).free < MIN_FREE_BYTES:
        yield tmp_path
        return
    with tempfile.TemporaryDirectory(dir=MEMORY_DIRECTORY) as directory:
        yield Path(directory).resolve()
        ignore = shutil.ignore_patterns("cluster", "control.socket")
        shutil.copytree(directory, tmp_path, ignore=ignore, dirs_exist_ok=True)
