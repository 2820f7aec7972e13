"""The planted bugs are substitutions, which must keep matching the sources."""

import runpy
from pathlib import Path

import pytest

SCRIPT = runpy.run_path(Path(__file__).resolve().parents[2] / "sim/mutations/run_mutations.py")
MUTATIONS = SCRIPT["load_mutations"]()


@pytest.mark.parametrize("name", MUTATIONS)
def test_mutation_changes_its_files(name):
    contents = SCRIPT["apply_substitutions"](SCRIPT["REPOSITORY"], MUTATIONS[name])
    assert contents
    for file, content in contents.items():
        assert content != (SCRIPT["REPOSITORY"] / file).read_text()
