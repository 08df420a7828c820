//! The metric with the expiry of a process's certificate.

use std::time::SystemTime;

use mergeledger_transport::{Credentials, Reloading, TransportError};
use prometheus_client::encoding::{EncodeMetric, MetricEncoder};
use prometheus_client::metrics::{MetricType, gauge::ConstGauge};
use prometheus_client::registry::Registry;

#[derive(Debug)]
struct RemainingValidity(Reloading<SystemTime>);

impl EncodeMetric for RemainingValidity {
    fn encode(&self, encoder: MetricEncoder) -> std::fmt::Result {
        let duration = self.0.get_current().duration_since(SystemTime::now()).unwrap_or_default();
        ConstGauge::new(duration.as_secs()).encode(encoder)
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Gauge
    }
}

pub(crate) fn create_certificate_registry(
    credentials: &Credentials,
) -> Result<Registry, TransportError> {
    let metric = RemainingValidity(Reloading::new(credentials, Credentials::read_expiry)?);
    let mut registry = Registry::with_prefix("mergeledger");
    let help = "The time until the certificate of this process expires";
    registry.register("certificate_validity_seconds", help, metric);
    Ok(registry)
}
