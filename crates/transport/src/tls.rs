//! Configures TLS 1.3 so that both ends must prove that they hold the Ed25519 key derived from the job's secret.
//!
//! The key travels as a raw public key (RFC 7250), so there is no certificate to expire and no name to match.

use std::sync::Arc;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::ring::{self, cipher_suite, kx_group};
use rustls::crypto::{CryptoProvider, WebPkiSupportedAlgorithms, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, SubjectPublicKeyInfoDer, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{ClientHello, NoServerSessionStorage, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use rustls::{CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, Error};
use rustls::{PeerIncompatible, ServerConfig, SignatureScheme};

use crate::Secret;
use crate::tags::Tags;

/// What precedes the seed in the PKCS #8 encoding of an Ed25519 key (RFC 8410, section 7).
const PKCS8_PREFIX: [u8; 16] = [0x30, 0x2e, 2, 1, 0, 0x30, 5, 6, 3, 0x2b, 0x65, 0x70, 4, 0x22, 4, 0x20];

/// Returns the client's and the server's configuration.
pub(crate) fn configure(secret: &Secret, tags: Arc<Tags>) -> Result<(ClientConfig, ServerConfig), Error> {
    #[allow(deprecated, reason = "ring has no post-quantum key exchange, but it builds with a C compiler alone")]
    let provider = Arc::new(CryptoProvider {
        cipher_suites: vec![cipher_suite::TLS13_AES_128_GCM_SHA256, cipher_suite::TLS13_CHACHA20_POLY1305_SHA256],
        kx_groups: vec![kx_group::X25519],
        ..ring::default_provider()
    });
    let private = ring::sign::any_eddsa_type(&PrivatePkcs8KeyDer::from([&PKCS8_PREFIX[..], secret.seed()].concat()))?;
    let public = private.public_key().expect("an Ed25519 key knows its public half").into_owned();
    let key = Arc::new(CertifiedKey::new(vec![CertificateDer::from(public.to_vec())], private));
    let verifier = Arc::new(SameKey { public, algorithms: provider.signature_verification_algorithms });

    let mut client = ClientConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .dangerous()
        .with_custom_certificate_verifier(verifier.clone())
        .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(key.clone())));
    client.resumption = Resumption::disabled();
    client.enable_sni = false;

    let mut server = ServerConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_client_cert_verifier(verifier)
        .with_cert_resolver(Arc::new(KeyForTag { key, tags }));
    server.session_storage = Arc::new(NoServerSessionStorage {});
    server.send_tls13_tickets = 0;
    Ok((client, server))
}

/// Gives the server's key only to a client that shows an unspent tag.
#[derive(Debug)]
struct KeyForTag {
    key: Arc<CertifiedKey>,
    tags: Arc<Tags>,
}

impl ResolvesServerCert for KeyForTag {
    fn resolve(&self, hello: ClientHello) -> Option<Arc<CertifiedKey>> {
        self.tags.spend(self.tags.number_in(&hello)?).then(|| self.key.clone())
    }

    fn only_raw_public_keys(&self) -> bool {
        true
    }
}

/// Accepts a peer only if it shows our own public key and signs the handshake with it.
#[derive(Debug)]
struct SameKey {
    public: SubjectPublicKeyInfoDer<'static>,
    algorithms: WebPkiSupportedAlgorithms,
}

type Signed = Result<HandshakeSignatureValid, Error>;

impl SameKey {
    fn check_key(&self, shown: &CertificateDer) -> Result<(), Error> {
        if **shown == *self.public { Ok(()) } else { Err(CertificateError::UnknownIssuer.into()) }
    }

    fn check_signature(&self, message: &[u8], signature: &DigitallySignedStruct) -> Signed {
        verify_tls13_signature_with_raw_key(message, &self.public, signature, &self.algorithms)
    }
}

impl ServerCertVerifier for SameKey {
    fn verify_server_cert(
        &self,
        shown: &CertificateDer,
        _intermediates: &[CertificateDer],
        _name: &ServerName,
        _revocation: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.check_key(shown).map(|()| ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(&self, _: &[u8], _: &CertificateDer, _: &DigitallySignedStruct) -> Signed {
        Err(PeerIncompatible::Tls12NotOffered.into())
    }

    fn verify_tls13_signature(&self, message: &[u8], _: &CertificateDer, signature: &DigitallySignedStruct) -> Signed {
        self.check_signature(message, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        vec![SignatureScheme::ED25519]
    }

    fn requires_raw_public_keys(&self) -> bool {
        true
    }
}

impl ClientCertVerifier for SameKey {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        shown: &CertificateDer,
        _intermediates: &[CertificateDer],
        _now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.check_key(shown).map(|()| ClientCertVerified::assertion())
    }

    fn verify_tls12_signature(&self, _: &[u8], _: &CertificateDer, _: &DigitallySignedStruct) -> Signed {
        Err(PeerIncompatible::Tls12NotOffered.into())
    }

    fn verify_tls13_signature(&self, message: &[u8], _: &CertificateDer, signature: &DigitallySignedStruct) -> Signed {
        self.check_signature(message, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        vec![SignatureScheme::ED25519]
    }

    fn requires_raw_public_keys(&self) -> bool {
        true
    }
}

#[cfg(test)]
mod tests {
    use rustls::server::AlwaysResolvesServerRawPublicKeys;
    use tokio_rustls::{TlsAcceptor, TlsConnector};

    use super::*;

    fn configure_for(secret: &[u8]) -> (ClientConfig, ServerConfig) {
        let secret = Secret::from_bytes(secret);
        configure(&secret, Tags::new(&secret).into()).unwrap()
    }

    /// Whether the client, and whether the server, takes the other for a member of its job.
    async fn shake(mut client: ClientConfig, server: ServerConfig) -> (bool, bool) {
        client.alpn_protocols = Tags::new(&Secret::from_bytes(b"job")).for_new_connection();
        let (near, far) = tokio::io::duplex(1 << 16);
        let (dialled, accepted) = tokio::join!(
            TlsConnector::from(Arc::new(client)).connect("thresh".try_into().unwrap(), near),
            TlsAcceptor::from(Arc::new(server)).accept(far)
        );
        (dialled.is_ok(), accepted.is_ok())
    }

    /// Returns two credentials that must be refused: an unrelated key, and the job's public key (which every client is
    /// shown) combined with a wrong private key.
    fn forgeries(job: &ClientConfig) -> [Arc<CertifiedKey>; 2] {
        let key_of =
            |config: &ClientConfig| config.client_auth_cert_resolver.resolve(&[], &[SignatureScheme::ED25519]).unwrap();
        let own = key_of(&configure_for(b"stranger").0);
        [own.clone(), Arc::new(CertifiedKey::new(key_of(job).cert.clone(), own.key.clone()))]
    }

    #[tokio::test]
    async fn a_stranger_who_trusts_us_is_refused_at_either_end() {
        let (client, server) = configure_for(b"job");
        assert_eq!(shake(client.clone(), server.clone()).await, (true, true));
        for forgery in forgeries(&client) {
            let mut intruder = client.clone();
            intruder.client_auth_cert_resolver = Arc::new(AlwaysResolvesClientRawPublicKeys::new(forgery.clone()));
            assert!(!shake(intruder, server.clone()).await.1);
            let mut impostor = server.clone();
            impostor.cert_resolver = Arc::new(AlwaysResolvesServerRawPublicKeys::new(forgery));
            assert!(!shake(client.clone(), impostor).await.0);
        }
    }
}
