//! The load model: one core per node, the CPU time of frames and tasks, and open-loop callers.
//! [`LoadSimulation`](crate::LoadSimulation) applies it to a cluster.

mod caller;
mod costs;
mod cpu;
mod payments;
mod processors;
mod report;
mod stalls;

pub(crate) use self::stalls::Stalls;
pub(crate) use caller::Caller;
pub use caller::CallerOptions;
pub use costs::Hardware;
pub(crate) use payments::PaymentGenerator;
pub use payments::PaymentMix;
pub(crate) use processors::Processors;
pub use report::CallerReport;
