//! The versions that this process supports.

use mergeledger_protocol::{PROTOCOL_VERSIONS, rules::RulesVersion};
use mergeledger_types::ProtocolVersions;

pub(crate) fn get_supported_versions() -> (ProtocolVersions, RulesVersion) {
    #[cfg(feature = "next-version")]
    if std::env::var_os("MERGELEDGER_NEXT_VERSION").is_some() {
        let ProtocolVersions { client, peer } = PROTOCOL_VERSIONS;
        let (client, peer) = (*client.start()..=client.end() + 1, peer.end() + 1..=peer.end() + 1);
        return (ProtocolVersions { client, peer }, RulesVersion(RulesVersion::LATEST.0 + 1));
    }
    (PROTOCOL_VERSIONS, RulesVersion::LATEST)
}
