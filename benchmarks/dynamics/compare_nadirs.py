"""Compare the nadir of an imported RAW and DYR case with that of ANDES, for losses of units.

Run it with a Python that has ANDES, such as conda-forge's. A case is a pair of files, or of the
names of files that ANDES ships. The status is 1 if a predicted nadir is over 0.03 Hz too high.
"""

import argparse
import contextlib
import io
import json
import re
import subprocess
import sys
import tempfile
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from operator import itemgetter
from pathlib import Path
from typing import Any

import andes
import numpy as np

MAX_EXCESS_HZ = 0.03
TRIP_TIME_S = 1.0
# Over the last 30 steps, which are one second.
MAX_FINAL_FALL_HZ = 0.001
# The compared drops, as shares of the one to the security limit.
DROP_SHARES = (0.25, 0.5, 1.0)
# The shares of active load that are constant impedance, current and power.
LOAD_MODELS = {"Z": (1, 0, 0), "I": (0, 1, 0), "P": (0, 0, 1)}
SHIPPED_CASES = {
    "nordic44": ("nordic44/N44_BC.raw", "nordic44/N44_BC.dyr"),
    "wecc": ("wecc/wecc.raw", "wecc/wecc_full.dyr"),
    "npcc": ("npcc/npcc.raw", "npcc/npcc_full.dyr"),
    "ieee14": ("ieee14/ieee14.raw", "ieee14/ieee14.dyr"),
    "kundur": ("kundur/kundur.raw", "kundur/kundur_full.dyr"),
}


@dataclass(frozen=True)
class Loss:
    raw_file: str
    dyr_file: str
    asset_keys: tuple[str, ...]
    loss_mw: float
    predicted_hz: float
    nominal_hz: float


def predict_losses(bin_directory: Path, raw_file: str, dyr_file: str) -> list[Loss]:
    """Return, for each of DROP_SHARES, the units of different buses whose loss comes closest."""
    command = [str(bin_directory / "ras-grid"), "--case", raw_file, "--dynamics", dyr_file]
    grid_text = subprocess.run(command, capture_output=True, text=True, check=True).stdout
    grid = json.loads(grid_text)
    nominal_hz, limit_hz = (grid["frequency"][key] for key in ("nominal_hz", "security_limit_hz"))
    units = [unit for unit in grid["generators"] if unit["is_in_service"] and unit["inertia_mw_s"]]
    # A network seldom survives the loss of an equivalent for a whole region, so small units first.
    units = list({unit["bus"]: unit for unit in units}.values())
    units = sorted(units, key=itemgetter("output_mw"))[len(units) // 3 :]
    losses = set()
    with tempfile.NamedTemporaryFile("w") as grid_file:
        print(grid_text, file=grid_file, flush=True)
        for share in DROP_SHARES:
            loss = Loss(raw_file, dyr_file, (), 0, nominal_hz, nominal_hz)
            for unit in units:
                keys = (*loss.asset_keys, unit["asset_key"])
                command = [str(bin_directory / "ras-bench-nadir"), grid_file.name, *keys]
                nadir_hz = float(subprocess.check_output(command))
                if nominal_hz - nadir_hz > share * (nominal_hz - limit_hz) and loss.asset_keys:
                    break
                loss_mw = loss.loss_mw + unit["output_mw"]
                loss = Loss(raw_file, dyr_file, keys, loss_mw, nadir_hz, nominal_hz)
            losses.add(loss)
    return sorted(losses, key=lambda loss: loss.loss_mw)


def list_machines(system: Any) -> dict[str, tuple[Any, int]]:
    """Return each machine's model and its position there, by its asset key."""
    machines = {}
    for model in (system.GENROU, system.GENCLS):
        for position, generator in enumerate(model.gen.v):
            bus, machine_id = (system.StaticGen.get(name, generator) for name in ("bus", "subidx"))
            key = f"{int(bus)}_{str(machine_id).strip().removesuffix('.0')}"
            machines[key] = model, position
    return machines


def separate_machines(system: Any) -> None:
    """Give machines that share a bus their own, since ANDES cannot divide its reactive power."""
    generators = [(model, row) for model in (system.PV, system.Slack) for row in range(model.n)]
    counts = Counter(model.bus.v[row] for model, row in generators)
    terminals = {}
    for model, row in generators:
        if counts[bus := model.bus.v[row]] > 1:
            values = {name: system.Bus.get(name, bus) for name in ("Vn", "v0", "a0")}
            terminal = system.add("Bus", {"idx": 1_000_000 + system.Bus.n, **values})
            bases = {"Sn": model.Sn.v[row], "Vn1": values["Vn"], "Vn2": values["Vn"]}
            system.add("Line", {"bus1": bus, "bus2": terminal, "x": 0.005, **bases})
            model.bus.v[row] = terminals[model.idx.v[row]] = terminal
    for model in (system.GENROU, system.GENCLS):
        for row, generator in enumerate(model.gen.v):
            model.bus.v[row] = terminals.get(generator, model.bus.v[row])


def complete_lines(system: Any, raw_file: str) -> None:
    """ANDES ignores GI, BI, GJ and BJ, and takes a line's impedance to be on 100 MVA."""
    branch_section = re.split(r"(?m)^\s*0 */.*\n", Path(raw_file).read_text())[4]
    for row, line in enumerate(branch_section.splitlines()):
        system.Line.Sn.v[row] = system.config.mva
        for name, cell in zip(("g1", "b1", "g2", "b2"), line.split(",")[9:13], strict=True):
            getattr(system.Line, name).v[row] = float(cell)


def simulate_nadir_hz(loss: Loss, load_model: str, duration_s: float) -> float | None:
    """Return the nadir of the centre of inertia, or None if ANDES cannot simulate the loss."""
    andes.config_logger(stream_level=50, file=False)
    np.seterr(all="ignore")
    system = andes.load(
        loss.raw_file, addfile=loss.dyr_file, setup=False, no_output=True, default_config=True
    )
    machines = list_machines(system)
    separate_machines(system)
    complete_lines(system, loss.raw_file)
    system.Toggle.u.v = [0] * system.Toggle.n
    for model, position in (machines[key] for key in loss.asset_keys):
        device = {"model": model.class_name, "dev": model.idx.v[position]}
        system.add("Toggle", {**device, "t": TRIP_TIME_S})
    system.setup()
    system.PQ.config.p2z, system.PQ.config.p2i, system.PQ.config.p2p = LOAD_MODELS[load_model]
    system.PFlow.run()
    system.TDS.config.tf, system.TDS.config.no_tqdm = TRIP_TIME_S + duration_s, 1
    system.TDS.config.criteria = 0
    with contextlib.redirect_stdout(io.StringIO()):
        if not system.TDS.run():
            return None
    models = [model for model in (system.GENROU, system.GENCLS) if model.n > 0]
    speeds = np.hstack([system.dae.ts.x[:, model.omega.a] for model in models])
    weights = np.hstack([model.M.v * model.u.v for model in models])
    frequencies_hz = loss.nominal_hz * np.average(speeds, axis=1, weights=weights)
    if frequencies_hz[-1] < frequencies_hz[:-30].min() - MAX_FINAL_FALL_HZ:
        print(f"{loss.raw_file}: still falling at the end; raise --duration-s", file=sys.stderr)
    return float(frequencies_hz.min())


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+", help=f"RAW,DYR or one of {', '.join(SHIPPED_CASES)}")
    parser.add_argument("--bin-directory", type=Path, default=Path("build/bin"))
    parser.add_argument("--duration-s", type=float, default=40)
    parser.add_argument("--jobs", type=int, default=4)
    arguments = parser.parse_args()
    losses = []
    for case in arguments.cases:
        files = [andes.get_case(name) for name in SHIPPED_CASES.get(case, ())] or case.split(",")
        losses += predict_losses(arguments.bin_directory, files[0], files[1])
    print("case, units, MW, predicted Hz, and predicted less ANDES with loads of constant Z, I, P")
    excesses_hz = []
    with ProcessPoolExecutor(arguments.jobs) as pool:
        runs = [
            [
                pool.submit(simulate_nadir_hz, loss, mode, arguments.duration_s)
                for mode in LOAD_MODELS
            ]
            for loss in losses
        ]
        for loss, loss_runs in zip(losses, runs, strict=True):
            cells = []
            for nadir_hz in (run.result() for run in loss_runs):
                if nadir_hz is not None:
                    excesses_hz.append(loss.predicted_hz - nadir_hz)
                cells.append("failed" if nadir_hz is None else f"{excesses_hz[-1]:+.3f}")
            name = Path(loss.raw_file).stem
            print(
                name,
                len(loss.asset_keys),
                f"{loss.loss_mw:.0f} {loss.predicted_hz:.3f}",
                *cells,
                flush=True,
            )
    return 0 if excesses_hz and max(excesses_hz) <= MAX_EXCESS_HZ else 1


if __name__ == "__main__":
    sys.exit(main())
