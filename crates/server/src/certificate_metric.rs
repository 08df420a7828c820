//! The metric with the expiry of a process's certificate.

use std::time::SystemTime;

use mergeledger_transport::{Credentials, Reloading, TransportError};
use prometheus_client::encoding::{EncodeMetric, MetricEncoder};
use prometheus_client::metrics::{MetricType, gauge::ConstGauge};

use crate::HttpApi;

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

impl HttpApi {
    pub fn with_certificate_metric(
        mut self,
        credentials: &Credentials,
    ) -> Result<Self, TransportError> {
        let metric = RemainingValidity(Reloading::new(credentials, Credentials::read_expiry)?);
        let help = "The time until the certificate of this process expires";
        self.registry.register("certificate_validity_seconds", help, metric);
        Ok(self)
    }
}
