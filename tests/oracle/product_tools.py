"""Runs ras-grid and ras-arm, the oracle's only contact with the product."""

import json
import os
import subprocess
import tempfile
from pathlib import Path

from entry_rule import Table

BIN_DIRECTORY = Path(os.environ.get("RAS_BIN_DIRECTORY", Path(__file__).parents[2] / "build/bin"))


def _run_tool(name, *arguments):
    command = [BIN_DIRECTORY / name, *map(str, arguments)]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    assert result.returncode == 0, f"{name} exited with {result.returncode}: {result.stderr}"
    return json.loads(result.stdout)


def make_grid(*arguments):
    return _run_tool("ras-grid", *arguments)


def compute_table(
    grid_document, *arguments, sets=(), settings=None, load_history=None, has_import_limit=False
):
    """Return the table. Its document has the product's entries for the sets under "entries"."""
    with tempfile.TemporaryDirectory() as directory:
        paths = [Path(directory, name) for name in ("grid.json", "sets.json", "settings.json")]
        for path, content in zip(paths, (grid_document, list(sets), settings or {}), strict=True):
            path.write_text(json.dumps(content))
        options = ["--sets", paths[1], "--settings", paths[2], *arguments]
        if not has_import_limit:
            options.append("--no-import-limit")
        if load_history is not None:
            history_path = Path(directory, "history.json")
            history_path.write_text(json.dumps(load_history))
            options += ["--load-history", history_path]
        return Table(_run_tool("ras-arm", paths[0], *options))
