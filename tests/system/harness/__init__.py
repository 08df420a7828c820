"""Starts clusters and injects faults. A test's processes and mounts end with its namespaces."""
