//! rustls configuration: TLS 1.3, X25519MLKEM768 and raw ML-DSA-44 public keys only.
//!
//! Session resumption is disabled, so every connection carries a fresh proof of key possession.

use std::sync::{Arc, LazyLock};

use aws_lc_rs::signature::{ML_DSA_44_SIGNING, PqdsaKeyPair};
use qlease_core::{Digest, PublicKey, SignatureSuite, SigningKey};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{ResolvesClientCert, Resumption};
use rustls::crypto::{CryptoProvider, aws_lc_rs as provider};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime, alg_id};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage};
use rustls::sign::{CertifiedKey, public_key_to_spki};
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, PeerIncompatible,
    ServerConfig, SignatureScheme,
};

use crate::{Endpoint, NetError, Protocol, ServerKey};

static PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
    Arc::new(CryptoProvider {
        kx_groups: vec![provider::kx_group::X25519MLKEM768],
        ..provider::default_provider()
    })
});

/// An ML-DSA-44 identity key, prepared for TLS. Clones share the key.
#[derive(Clone, Debug)]
pub struct Identity(Arc<CertifiedKey>, Digest);

impl Identity {
    /// Prepares `signing_key`, which must belong to the ML-DSA-44 suite.
    pub fn new(signing_key: &SigningKey) -> Result<Self, NetError> {
        let document = PqdsaKeyPair::from_seed(&ML_DSA_44_SIGNING, &signing_key.get_seed()[..])
            .ok()
            .and_then(|key_pair| key_pair.to_pkcs8v1().ok())
            .ok_or(NetError::InvalidKey)?;
        let key =
            provider::sign::any_supported_type(&PrivateKeyDer::Pkcs8(document.as_ref().into()))?;
        let spki = encode_spki(signing_key.get_public_key());
        if key.public_key().as_deref() != Some(&spki[..]) {
            return Err(NetError::InvalidKey);
        }
        let fingerprint = signing_key.get_public_key().compute_fingerprint();
        Ok(Self(
            Arc::new(CertifiedKey::new(vec![spki.into()], key)),
            fingerprint,
        ))
    }

    /// Returns the fingerprint of the public key.
    pub fn get_fingerprint(&self) -> Digest {
        self.1
    }
}

pub(crate) fn create_server_config(identity: &Identity) -> Result<ServerConfig, NetError> {
    let resolver = AlwaysResolvesServerRawPublicKeys::new(identity.0.clone());
    let mut config = ServerConfig::builder_with_provider(PROVIDER.clone())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_client_cert_verifier(Arc::new(ClientKeyVerifier))
        .with_cert_resolver(Arc::new(resolver));
    config.alpn_protocols = Protocol::ALL.map(|p| p.as_alpn().to_vec()).to_vec();
    config.session_storage = Arc::new(NoServerSessionStorage {});
    config.send_tls13_tickets = 0;
    Ok(config)
}

pub(crate) fn create_client_config(endpoint: &Endpoint) -> Result<ClientConfig, NetError> {
    let mut config = ClientConfig::builder_with_provider(PROVIDER.clone())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(ServerKeyVerifier(endpoint.server_key.clone())))
        .with_client_cert_resolver(Arc::new(ClientKeyResolver(endpoint.identity.clone())));
    config.alpn_protocols = vec![endpoint.protocol.as_alpn().to_vec()];
    config.resumption = Resumption::disabled();
    config.enable_sni = false;
    Ok(config)
}

/// Extracts the FIPS 204 key from a SubjectPublicKeyInfo. Accepts the canonical encoding only, so
/// the result is the key that verified the handshake.
pub(crate) fn decode_spki(spki: &[u8]) -> Option<PublicKey> {
    let offset = spki.len().checked_sub(ML_DSA_44_SIGNING.public_key_len())?;
    let key = PublicKey::from_bytes(SignatureSuite::MlDsa44, &spki[offset..]).ok()?;
    (encode_spki(&key) == spki).then_some(key)
}

fn encode_spki(key: &PublicKey) -> Vec<u8> {
    public_key_to_spki(&alg_id::ML_DSA_44, key.as_bytes()).to_vec()
}

/// Offers a raw key, or none. rustls' own resolver for "none" announces X.509, which a server that
/// expects raw keys refuses.
#[derive(Debug)]
struct ClientKeyResolver(Option<Identity>);

impl ResolvesClientCert for ClientKeyResolver {
    fn resolve(&self, _: &[&[u8]], _: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        self.0.as_ref().map(|identity| identity.0.clone())
    }

    fn only_raw_public_keys(&self) -> bool {
        true
    }

    fn has_certs(&self) -> bool {
        self.0.is_some()
    }
}

/// The methods that rustls' two verifier traits have in common.
macro_rules! implement_signature_verification {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, rustls::Error> {
            Err(PeerIncompatible::Tls12NotOfferedOrEnabled.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            spki: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, rustls::Error> {
            rustls::crypto::verify_tls13_signature_with_raw_key(
                message,
                &spki.as_ref().into(),
                signature,
                &PROVIDER.signature_verification_algorithms,
            )
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ML_DSA_44]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

#[derive(Debug)]
struct ServerKeyVerifier(ServerKey);

impl ServerCertVerifier for ServerKeyVerifier {
    fn verify_server_cert(
        &self,
        spki: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        let presented = decode_spki(spki).ok_or(CertificateError::BadEncoding)?;
        match &self.0 {
            ServerKey::Pinned(expected) if *expected != presented => Err(KEY_MISMATCH),
            _ => Ok(ServerCertVerified::assertion()),
        }
    }

    implement_signature_verification!();
}

/// The handshake error for a server key that differs from the pinned key.
pub(crate) const KEY_MISMATCH: rustls::Error =
    rustls::Error::InvalidCertificate(CertificateError::ApplicationVerificationFailure);

#[derive(Debug)]
struct ClientKeyVerifier;

impl ClientCertVerifier for ClientKeyVerifier {
    fn client_auth_mandatory(&self) -> bool {
        false
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        spki: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, rustls::Error> {
        decode_spki(spki).ok_or(CertificateError::BadEncoding)?;
        Ok(ClientCertVerified::assertion())
    }

    implement_signature_verification!();
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Listener, connect};

    fn create_identity(seed: u8) -> Identity {
        Identity::new(&SigningKey::from_seed(SignatureSuite::MlDsa44, [seed; 32])).unwrap()
    }

    /// Presents the public key of seed 1 and signs with the private key of seed 2.
    fn create_mismatched_identity() -> Identity {
        let spki = create_identity(1).0.cert.clone();
        let key = create_identity(2).0.key.clone();
        Identity(Arc::new(CertifiedKey::new(spki, key)), Digest::ZERO)
    }

    async fn start_listener(server: Identity, client: Identity) -> (Listener, Endpoint) {
        let listener = Listener::bind(([127, 0, 0, 1], 0).into(), &server)
            .await
            .unwrap();
        let endpoint = Endpoint {
            address: listener.get_local_address().to_string(),
            protocol: Protocol::Replica,
            server_key: ServerKey::Unverified,
            identity: Some(client),
        };
        (listener, endpoint)
    }

    #[tokio::test]
    async fn server_must_possess_its_key() {
        let (_listener, endpoint) =
            start_listener(create_mismatched_identity(), create_identity(3)).await;
        assert!(matches!(
            connect(&endpoint).await,
            Err(NetError::Handshake(_))
        ));
    }

    #[tokio::test]
    async fn client_must_possess_its_key() {
        let (_listener, endpoint) =
            start_listener(create_identity(3), create_mismatched_identity()).await;
        let (mut reader, _writer) = connect(&endpoint).await.unwrap().split(16);
        let error = reader.read_frame().await.unwrap_err();
        assert!(error.to_string().contains("alert"), "{error}");
    }
}
