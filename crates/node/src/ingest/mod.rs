//! The path of a batch from its arrival to its reply, apart from execution.

mod admission;
mod replies;
mod schedule;
mod stream_writer;
mod validation;

pub(crate) use admission::Admission;
pub(crate) use replies::{AcceptedBatch, Replies};
pub(crate) use schedule::{Flush, FlushSchedule};
pub(crate) use stream_writer::StreamWriter;
pub(crate) use validation::BatchValidator;
