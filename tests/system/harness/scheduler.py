"""Assigns cores and memory to concurrent tests."""

import threading
from collections.abc import Callable, Iterable
from concurrent.futures import Future
from dataclasses import dataclass
from typing import Any


@dataclass(frozen=True)
class Resources:
    """What a test needs. `core_share` is the part of each of its cores that is reserved for it."""

    seconds: int = 30
    core_count: int = 3
    core_share: float = 0.25
    # Includes the test's files, which are on a tmpfs.
    memory_gib: float = 1
    # Exclusive tests start only after all others have finished.
    is_exclusive: bool = False

    @property
    def timeout_seconds(self) -> int:
        return self.seconds + 180


@dataclass(frozen=True)
class Job:
    resources: Resources
    function: Callable[..., Any]
    arguments: tuple[object, ...]
    future: Future[Any]


class Scheduler:
    """Starts each job as soon as its resources are free, the longest first."""

    def __init__(self, cores: Iterable[int], memory_gib: float) -> None:
        self.free_shares = dict.fromkeys(sorted(cores), 1.0)
        self.free_memory_gib = memory_gib
        self.pending_jobs: list[Job] = []
        self.unfinished_shared_job_count = 0
        self.lock = threading.Lock()

    def find_cores(self, resources: Resources) -> list[int]:
        """Prefers cores that are partly reserved, which leaves whole cores for load tests."""
        cores = [core for core, share in self.free_shares.items() if share >= resources.core_share]
        return sorted(cores, key=self.free_shares.__getitem__)[: resources.core_count]

    def has_capacity(self, resources: Resources) -> bool:
        has_cores = len(self.find_cores(resources)) == resources.core_count
        return has_cores and resources.memory_gib <= self.free_memory_gib

    def add_job(
        self, resources: Resources, function: Callable[..., Any], *arguments: object
    ) -> Future[Any]:
        """Queues the call `function(cores, *arguments)`."""
        job = Job(resources, function, arguments, Future())
        self.pending_jobs.append(job)
        self.unfinished_shared_job_count += not resources.is_exclusive
        return job.future

    def start_jobs(self) -> None:
        with self.lock:
            for job in sorted(self.pending_jobs, key=lambda job: -job.resources.seconds):
                is_blocked = job.resources.is_exclusive and self.unfinished_shared_job_count > 0
                if not is_blocked and self.has_capacity(job.resources):
                    self.pending_jobs.remove(job)
                    cores = self.find_cores(job.resources)
                    self.change_free_resources(job.resources, cores, -1)
                    threading.Thread(target=self.run_job, args=(job, cores), daemon=True).start()

    def change_free_resources(self, resources: Resources, cores: list[int], sign: int) -> None:
        self.free_memory_gib = round(self.free_memory_gib + sign * resources.memory_gib, 6)
        for core in cores:
            self.free_shares[core] = round(self.free_shares[core] + sign * resources.core_share, 6)

    def run_job(self, job: Job, cores: list[int]) -> None:
        try:
            job.future.set_result(job.function(cores, *job.arguments))
        except Exception as error:
            job.future.set_exception(error)
        with self.lock:
            self.change_free_resources(job.resources, cores, 1)
            self.unfinished_shared_job_count -= not job.resources.is_exclusive
        self.start_jobs()
