"""Checks each spin model exhaustively, and that each weakened variant has a counterexample."""

import re
import subprocess
from pathlib import Path

import pytest

MODEL_DIRECTORY = Path(__file__).resolve().parents[2] / "models"
WEAKENED_VARIANTS = {
    "exclusion": ["OMIT_ALWAYS", "OMIT_PENDING", "COUNT_EXCLUDED", "DIRECT_RETURN"],
    "recovery": ["NO_RECOVERY", "TWO_PEERS", "ANY_THREE_PEERS", "NO_LOG_ADOPTION", "NO_ROUNDS"],
    "episode_version": [
        "NO_NAMED_TABLE",
        "NO_EARLIEST_TABLE",
        "NO_RELEASE_ORDER",
        "NO_GUARD",
        "NO_HOLD",
        "NO_RESTART_RULE",
    ],
    "lease_promise": [
        "NO_CONFIRMATION",
        "NO_CLOCK_MARGIN",
        "NO_PROPOSAL_LIMIT",
        "NO_ACTIVATION_LEAD",
        "NO_INHERITED_PROMISE",
        "NO_ACKNOWLEDGEMENT",
        "NO_EXCLUSION",
        "NO_LEASE_ORDER",
        "NO_START_CHECK",
    ],
    "lease_retirement": [
        "NO_GUARD",
        "NO_CLOCK_MARGIN",
        "NO_ACTIVATION",
        "RETIRE_ON_SILENCE",
        "NO_SUCCESSOR_WAIT",
        "NO_UNHEARD_RULE",
        "NO_RESTART_RULE",
        "NO_START_CHECK",
    ],
    "handover": [
        "NO_APPLIED_LOSSES",
        "NO_TOP_UP",
        "NO_TOP_UP_LIMIT",
        "NO_CARRIED_LOSSES",
        "NO_RECLOSE_WAIT",
    ],
}


def run_verifier(model, macros, work_directory):
    commands = [
        ["spin", *(f"-D{macro}" for macro in macros), "-a", MODEL_DIRECTORY / f"{model}.pml"],
        ["cc", "-O1", "-w", "-DSAFETY", "-DNOREDUCE", "-o", "pan", "pan.c"],
        ["./pan", "-n", "-w24"],
    ]
    for command in commands:
        result = subprocess.run(
            command, cwd=work_directory, check=True, capture_output=True, text=True
        )
    return result.stdout


@pytest.mark.parametrize("model", WEAKENED_VARIANTS)
def test_property_holds_in_every_state(model, tmp_path):
    output = run_verifier(model, [], tmp_path)
    assert "errors: 0" in output, output
    assert "Search not completed" not in output, output
    assert "max search depth too small" not in output, output
    assert int(re.search(r"(\d+) states, stored", output)[1]) > 10_000, output


@pytest.mark.parametrize(
    ("model", "macro"),
    [(model, macro) for model, macros in WEAKENED_VARIANTS.items() for macro in macros],
)
def test_weakened_variant_violates_the_property(model, macro, tmp_path):
    output = run_verifier(model, [macro], tmp_path)
    assert re.search(r"pan:1: assertion violated", output), output
