#!/usr/bin/env python3
"""Show where the machines of a benchmark spent their time.

Run `sample > NAME.jsonl` on each machine during the benchmark. Afterwards, pass those files and the
output of `mergeledger trace --raw` to `report`. The clocks must agree within a second.
"""

import argparse
import json
import math
import os
import time
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any

CPU_STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
SECTOR_BYTES = 512
Record = dict[str, Any]


def read_counters() -> Counter[str]:
    """Return the machine's cumulative seconds and bytes, and those of mergeledger's threads."""
    counters: Counter[str] = Counter()
    ticks = Path("/proc/stat").read_text().split()[1:]
    for state, count in zip(CPU_STATES, ticks, strict=False):
        counters[state] = int(count) * 10**9 // os.sysconf("SC_CLK_TCK")
    for statistics in Path("/sys/class/net").glob("*/device/net/*/statistics"):
        counters["sent"] += int((statistics / "tx_bytes").read_text())
    for device in Path("/sys/block").glob("*/device"):
        fields = (device.parent / "stat").read_text().split()
        counters["written"] += int(fields[6]) * SECTOR_BYTES
        counters["disk"] += int(fields[9]) * 10**6
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(FileNotFoundError, ProcessLookupError):  # The process has exited.
            if (process / "comm").read_text() == "mergeledger\n":
                for thread in process.glob("task/*"):
                    name = (thread / "comm").read_text().strip()
                    run_time, queue_time, _ = (thread / "schedstat").read_text().split()
                    counters[f"run:{name}"] += int(run_time)
                    counters[f"queue:{name}"] += int(queue_time)
    return counters


def print_samples() -> None:
    while True:
        sample = {"time": time.time(), "cores": os.cpu_count(), "counters": read_counters()}
        print(json.dumps(sample), flush=True)
        time.sleep(1)


def compute_rates(path: Path, start_time: float, end_time: float) -> dict[str, float]:
    """Return each counter's growth per second. Times are therefore in billionths of a core."""
    samples = [json.loads(line) for line in path.read_text().splitlines()]
    first, *_, last = (sample for sample in samples if start_time <= sample["time"] <= end_time)
    growth = Counter(last["counters"]) - Counter(first["counters"])
    rates = {name: count / (last["time"] - first["time"]) for name, count in growth.items()}
    return defaultdict(float, rates, cores=last["cores"])


def find_percentile(values: Iterable[float], percent: int) -> float:
    ordered = sorted(values)
    return ordered[math.ceil(len(ordered) * percent / 100) - 1]


def print_table(header: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    for row in [header, ["---"] * len(header), *rows]:
        print(f"| {' | '.join(map(str, row))} |")
    print()


def print_machines(machines: dict[str, dict[str, float]]) -> None:
    def describe_machine(name: str, rates: dict[str, float]) -> list[object]:
        own_time = sum(rate for key, rate in rates.items() if key.startswith("run:"))
        idle_time = rates["idle"] + rates["iowait"]
        other_time = rates["cores"] * 1e9 - own_time - idle_time - rates["steal"]
        times = [own_time, rates["run:mergeledger"], other_time, rates["steal"], idle_time]
        cores = [f"{rate / 1e9:.2f}" for rate in times]
        megabytes = [round(rates[key] / 1e6) for key in ("sent", "written")]
        return [name, *cores, *megabytes, f"{rates['disk'] / 1e9:.0%}"]

    header = ["Machine", "Own cores", "Main thread", "Other", "Stolen", "Idle"]
    header += ["Sent MB/s", "Written MB/s", "Disk busy"]
    print_table(header, (describe_machine(*item) for item in machines.items()))

    def sum_rates(key: str) -> float:
        return sum(rates[key] for rates in machines.values()) / 1e9

    names = {key[4:] for rates in machines.values() for key in rates if key.startswith("run:")}
    rows = sorted((sum_rates(f"run:{n}"), sum_rates(f"queue:{n}"), n) for n in names)
    print_table(
        ["Threads", "Cores, all machines", "Runnable but not running"],
        ([name, f"{run:.2f}", f"{queue:.2f}"] for run, queue, name in rows[::-1] if run >= 0.05),
    )


def iter_phase_ends(trace: Record) -> Iterator[tuple[str, int, int]]:
    """Yield each phase, its end since the cut's arrival, and the duration of its job."""
    yield "Cut arrives", 0, 0
    for step, job in enumerate(trace["rounds"]):
        if job:
            yield f"Round {step} sent", job["send_offset"], job["send_offset"] - job["start_offset"]
    if trace["finish_offset"] is not None:
        yield "Finished", trace["finish_offset"], 0


def print_phases(nodes: list[Record]) -> None:
    # By phase and block: each node's end time, job duration and ID.
    phases: dict[str, dict[int, list[tuple[float, float, int]]]] = defaultdict(dict)
    traces = [(node["node"], node["blocks"]) for node in nodes if node["blocks"]]
    for node, blocks in traces:
        normal_arrival = find_percentile((trace["cut_arrival_micros"] for trace in blocks), 10)
        for trace in blocks:
            delay = max(0, trace["cut_arrival_micros"] - normal_arrival)
            for phase, end, duration in iter_phase_ends(trace):
                phases[phase].setdefault(trace["block"], []).append((delay + end, duration, node))

    def format_times(micros: list[float]) -> str:
        return " / ".join(f"{find_percentile(micros, p) / 1e3:.0f}" for p in (50, 99))

    rows = []
    for phase, samples in sorted(phases.items(), key=lambda item: item[0] == "Finished"):
        blocks = list(samples.values())
        ends = [[find_percentile((s[0] for s in b), p) for b in blocks] for p in (50, 90, 100)]
        jobs = [[find_percentile((s[1] for s in b), 50) for b in blocks]]
        jobs.append([max(block)[1] for block in blocks])
        last_nodes = Counter(max(block)[2] for block in blocks).most_common(3)
        last_shares = ", ".join(f"{node}: {count / len(blocks):.0%}" for node, count in last_nodes)
        rows.append([phase, len(blocks), *map(format_times, ends + jobs), last_shares])
    header = ["Phase, ms (p50 / p99 of blocks)", "Blocks", "Half", "90%", "Last"]
    print_table([*header, "Median job", "Last node's job", "Last nodes"], rows)
    waits = [trace["certification_micros"] for _, blocks in traces for trace in blocks]
    print(f"From a flush to its report: {format_times(waits)} ms")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("sample", help="print this machine's counters once per second")
    report = commands.add_parser("report", help="print Markdown tables")
    report.add_argument("samples", nargs="+", type=Path)
    report.add_argument("--start", type=float, required=True, help="a Unix time")
    report.add_argument("--end", type=float, required=True, help="a Unix time")
    report.add_argument("--traces", type=Path)
    arguments = parser.parse_args()
    if arguments.command == "sample":
        print_samples()
    period = (arguments.start, arguments.end)
    print_machines({path.stem: compute_rates(path, *period) for path in arguments.samples})
    if arguments.traces:
        print_phases(json.loads(arguments.traces.read_text()))


if __name__ == "__main__":
    main()
