//! TLS that trusts the system's authorities, or those of `SSL_CERT_FILE`, and also a server whose own certificate is among them.
//!
//! `openssl req -x509` marks a self-signed certificate as an authority's, and rustls takes none such from a server. ureq has no setting
//! for another verifier, so this wraps its connections.

use std::io::{Read, Write};
use std::sync::{Arc, LazyLock};

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{verify_server_cert_signed_by_trust_anchor, verify_server_name};
use rustls::crypto::{WebPkiSupportedAlgorithms, ring, verify_tls12_signature, verify_tls13_signature};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::{
    CertificateError, ClientConfig, ClientConnection, DigitallySignedStruct, RootCertStore, SignatureScheme,
    StreamOwned,
};
use ureq::unversioned::transport::{
    Buffers, ConnectionDetails, Connector, Either, LazyBuffers, NextTimeout, Transport, TransportAdapter,
};

static CONFIG: LazyLock<Arc<ClientConfig>> = LazyLock::new(|| {
    #[allow(deprecated, reason = "ring has no post-quantum key exchange, but it builds with a C compiler alone")]
    let provider = ring::default_provider();
    let (named, mut roots) = (rustls_native_certs::load_native_certs().certs, RootCertStore::empty());
    roots.add_parsable_certificates(named.iter().cloned());
    let verifier = Verifier { roots, named, algorithms: provider.signature_verification_algorithms };
    let builder = ClientConfig::builder_with_provider(provider.into()).with_safe_default_protocol_versions();
    let builder = builder.expect("ring has the usual versions").dangerous();
    builder.with_custom_certificate_verifier(Arc::new(verifier)).with_no_client_auth().into()
});

#[derive(Debug)]
struct Verifier {
    roots: RootCertStore,
    /// The same, whole.
    named: Vec<CertificateDer<'static>>,
    algorithms: WebPkiSupportedAlgorithms,
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        own: &CertificateDer,
        between: &[CertificateDer],
        name: &ServerName,
        _: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        let parsed = ParsedCertificate::try_from(own)?;
        match verify_server_cert_signed_by_trust_anchor(&parsed, &self.roots, between, now, self.algorithms.all) {
            // Its dates are checked before that.
            Err(rustls::Error::InvalidCertificate(CertificateError::Other(cause)))
                if cause.to_string() == "CaUsedAsEndEntity" && self.named.iter().any(|it| it == own) => {}
            verdict => verdict?,
        }
        verify_server_name(&parsed, name).map(|()| ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        verify_tls12_signature(message, certificate, signature, &self.algorithms)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        verify_tls13_signature(message, certificate, signature, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}

/// The last link in an agent's chain of connectors.
#[derive(Debug)]
pub(super) struct Tls;

impl<In: Transport> Connector<In> for Tls {
    type Out = Either<In, Secured>;

    fn connect(&self, details: &ConnectionDetails, plain: Option<In>) -> Result<Option<Self::Out>, ureq::Error> {
        let plain = match plain {
            Some(plain) if details.needs_tls() && !plain.is_tls() => plain,
            other => return Ok(other.map(Either::A)),
        };
        let host = details.uri.host().unwrap_or_default().trim_matches(['[', ']']).to_owned();
        let name = ServerName::try_from(host).map_err(|_| ureq::Error::BadUri(String::new()))?;
        let mut connection = ClientConnection::new(CONFIG.clone(), name)?;
        let mut socket = TransportAdapter::new(plain.boxed(), details.current_time.clone());
        socket.set_timeout(details.timeout);
        connection.complete_io(&mut socket)?;
        let buffers = LazyBuffers::new(details.config.input_buffer_size(), details.config.output_buffer_size());
        Ok(Some(Either::B(Secured(buffers, StreamOwned::new(connection, socket)))))
    }
}

pub(super) struct Secured(LazyBuffers, StreamOwned<ClientConnection, TransportAdapter>);

impl std::fmt::Debug for Secured {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        out.write_str("Secured")
    }
}

impl Transport for Secured {
    fn buffers(&mut self) -> &mut dyn Buffers {
        &mut self.0
    }

    fn transmit_output(&mut self, bytes: usize, timeout: NextTimeout) -> Result<(), ureq::Error> {
        self.1.sock.set_timeout(timeout);
        Ok(self.1.write_all(&self.0.output()[..bytes]).and_then(|()| self.1.flush())?)
    }

    fn await_input(&mut self, timeout: NextTimeout) -> Result<bool, ureq::Error> {
        self.1.sock.set_timeout(timeout);
        let bytes = self.1.read(self.0.input_append_buf())?;
        self.0.input_appended(bytes);
        Ok(bytes > 0)
    }

    fn is_open(&mut self) -> bool {
        self.1.sock.get_mut().is_open()
    }

    fn is_tls(&self) -> bool {
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Makes one as `openssl req -x509` does.
    fn self_signed(name: &str) -> CertificateDer<'static> {
        let folder = tempfile::tempdir().unwrap();
        let options = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=store -keyout key -outform der -days 9";
        let mut openssl = std::process::Command::new("openssl");
        openssl.current_dir(&folder).args(options.split(' ')).args(["-addext", &format!("subjectAltName=DNS:{name}")]);
        openssl.output().unwrap().stdout.into()
    }

    #[test]
    fn a_self_signed_certificate_serves_only_if_it_is_named_and_is_in_date_and_of_that_server() {
        let (named, mut roots) = (self_signed("store.test"), RootCertStore::empty());
        roots.add(named.clone()).unwrap();
        let algorithms = CONFIG.crypto_provider().signature_verification_algorithms;
        let verifier = Verifier { roots, named: vec![named.clone()], algorithms };
        let is_trusted = |certificate: &CertificateDer, name: &str, days: u64| {
            let time =
                UnixTime::since_unix_epoch(std::time::Duration::from_secs(UnixTime::now().as_secs() + days * 86_400));
            verifier.verify_server_cert(certificate, &[], &name.try_into().unwrap(), &[], time).is_ok()
        };
        assert!(is_trusted(&named, "store.test", 1));
        assert!(!is_trusted(&named, "other.test", 1) && !is_trusted(&named, "store.test", 10));
        assert!(!is_trusted(&self_signed("store.test"), "store.test", 1));
    }
}
