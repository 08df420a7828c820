//! Workloads and the verifying load driver.
