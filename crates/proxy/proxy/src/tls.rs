//! The TLS settings of the connections to the broker, and of those from MassRobotics vehicles.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, ensure};
use pkcs8::EncryptedPrivateKeyInfoRef;
use qlease_config::read_file;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{WebPkiServerVerifier, verify_server_name};
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, Error, RootCertStore, ServerConfig,
    SignatureScheme,
};

const FILE_SIZE_MAX: u64 = 4 << 20;

/// `identity` has the files of the client's certificate and key.
pub fn create_tls_config(
    ca_file: &Path,
    identity: Option<(&Path, &Path)>,
    key_password: &str,
) -> anyhow::Result<Arc<ClientConfig>> {
    let describe_file = |option, path: &Path| format!("cannot load {option} {}", path.display());
    let verifier = BrokerVerifier::load(ca_file).context(describe_file("--ca-file", ca_file))?;
    let builder = ClientConfig::builder_with_provider(default_provider().into())
        .with_safe_default_protocol_versions()?
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(verifier));
    let Some((certificate_file, key_file)) = identity else {
        return Ok(builder.with_no_client_auth().into());
    };
    let chain = read_certificates(certificate_file)
        .context(describe_file("--certificate-file", certificate_file))?;
    let config = read_key(key_file, key_password)
        .and_then(|key| Ok(builder.with_client_auth_cert(chain, key)?));
    Ok(config
        .context(describe_file("--key-file", key_file))?
        .into())
}

/// `path` holds the certificate chain and the key.
pub fn create_server_config(path: &Path) -> anyhow::Result<Arc<ServerConfig>> {
    let config = ServerConfig::builder_with_provider(default_provider().into())
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(read_certificates(path)?, read_key(path, "")?)?;
    Ok(config.into())
}

fn read_certificates(path: &Path) -> anyhow::Result<Vec<CertificateDer<'static>>> {
    let bytes = read_file(path, FILE_SIZE_MAX)?;
    let certificates: Vec<_> = CertificateDer::pem_slice_iter(&bytes).collect::<Result<_, _>>()?;
    ensure!(!certificates.is_empty(), "expected a PEM certificate");
    Ok(certificates)
}

fn read_key(path: &Path, password: &str) -> anyhow::Result<PrivateKeyDer<'static>> {
    const BEGIN: &str = "-----BEGIN ENCRYPTED PRIVATE KEY-----";
    const END: &str = "-----END ENCRYPTED PRIVATE KEY-----";
    let bytes = read_file(path, FILE_SIZE_MAX)?;
    let text = String::from_utf8_lossy(&bytes);
    ensure!(
        !text.contains("Proc-Type: 4,ENCRYPTED"),
        "key has OpenSSL's legacy encryption; convert it with `openssl pkcs8 -topk8`"
    );
    let section = text.find(BEGIN).zip(text.find(END));
    let Some(section) = section.and_then(|(start, end)| text.get(start..end + END.len())) else {
        return Ok(PrivateKeyDer::from_pem_slice(&bytes)?);
    };
    let (_, document) = pkcs8::SecretDocument::from_pem(section)?;
    let key = EncryptedPrivateKeyInfoRef::try_from(document.as_bytes())?
        .decrypt(password)
        .context("MQTT_KEY_PASSWORD does not decrypt it")?;
    Ok(PrivatePkcs8KeyDer::from(key.as_bytes().to_vec()).into())
}

/// Verifies as rustls does, but also accepts a self-signed certificate that is itself in `--ca-file`.
/// `openssl req -x509` marks one as an authority, which webpki refuses for a server.
#[derive(Debug)]
struct BrokerVerifier {
    inner: Arc<WebPkiServerVerifier>,
    trusted_certificates: Vec<CertificateDer<'static>>,
}

impl BrokerVerifier {
    fn load(ca_file: &Path) -> anyhow::Result<Self> {
        let trusted_certificates = read_certificates(ca_file)?;
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(trusted_certificates.clone());
        let builder =
            WebPkiServerVerifier::builder_with_provider(roots.into(), default_provider().into());
        Ok(Self {
            inner: builder.build()?,
            trusted_certificates,
        })
    }
}

impl ServerCertVerifier for BrokerVerifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        match (self.inner).verify_server_cert(certificate, intermediates, name, ocsp_response, now)
        {
            // webpki has checked the validity period before it returns this error.
            Err(Error::InvalidCertificate(CertificateError::Other(error)))
                if error.0.downcast_ref() == Some(&webpki::Error::CaUsedAsEndEntity) =>
            {
                if !self.trusted_certificates.contains(certificate) {
                    return Err(CertificateError::UnknownIssuer.into());
                }
                verify_server_name(&ParsedCertificate::try_from(certificate)?, name)?;
                Ok(ServerCertVerified::assertion())
            }
            result => result,
        }
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.inner
            .verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.inner
            .verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.inner.supported_verify_schemes()
    }
}
