//! Checks recorded client histories against the promises.
