//! A hub's connections to one gateway.

use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tokio_rustls::rustls::crypto::aws_lc_rs;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::rustls::{ClientConfig, RootCertStore};

use crate::find_between;

type Stream = TlsStream<TcpStream>;

pub struct ConnectionPool {
    address: SocketAddr,
    connector: TlsConnector,
    idle_streams: Mutex<Vec<BufReader<Stream>>>,
}

impl ConnectionPool {
    /// `tls_directory` has `gateway.pem`, `hub.pem` and `hub.key`.
    pub fn new(address: SocketAddr, tls_directory: &Path) -> Result<Self> {
        let mut roots = RootCertStore::empty();
        roots.add(CertificateDer::from_pem_file(tls_directory.join("gateway.pem"))?)?;
        let config = ClientConfig::builder_with_provider(aws_lc_rs::default_provider().into())
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots)
            .with_client_auth_cert(
                vec![CertificateDer::from_pem_file(tls_directory.join("hub.pem"))?],
                PrivateKeyDer::from_pem_file(tls_directory.join("hub.key"))?,
            )?;
        Ok(Self { address, connector: Arc::new(config).into(), idle_streams: Mutex::default() })
    }

    pub async fn open_stream(&self) -> Result<Stream> {
        let socket = TcpStream::connect(self.address).await?;
        socket.set_nodelay(true)?;
        Ok(self.connector.connect(self.address.ip().into(), socket).await?)
    }

    pub async fn post_message(&self, message: &str) -> Result<String> {
        let idle_stream = self.idle_streams.lock().pop();
        let mut stream = match idle_stream {
            Some(stream) => stream,
            None => BufReader::with_capacity(2048, Box::pin(self.open_stream()).await?),
        };
        let call = format!(
            "POST /messages HTTP/1.1\r\nHost: localhost\r\nContent-Length: {}\r\n\r\n{message}",
            message.len()
        );
        stream.write_all(call.as_bytes()).await?;
        stream.flush().await?;
        let mut head = String::new();
        while !head.ends_with("\r\n\r\n") {
            ensure!(stream.read_line(&mut head).await? > 0, "the gateway closed the connection");
        }
        let mut body = vec![0; find_between(&head, "content-length: ", "\r")?.parse()?];
        stream.read_exact(&mut body).await?;
        if !head.contains("connection: close") {
            self.idle_streams.lock().push(stream);
        }
        Ok(String::from_utf8(body)?)
    }
}
