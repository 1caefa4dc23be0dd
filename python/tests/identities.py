"""Keys and certificates for TLS on loopback."""

import datetime
import ipaddress

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

DAY = datetime.timedelta(1)


def write_identity(path, issuer_path=None, validity=DAY, dns_name="hub.bank.example"):
    """Write a key and its certificate into one file. By default it is self-signed."""
    key, now = ec.generate_private_key(ec.SECP256R1()), datetime.datetime.now(datetime.UTC)
    name, issuer_name = (
        x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, own.stem)])
        for own in (path, issuer_path or path)
    )
    issuer_key = issuer_path and serialization.load_pem_private_key(issuer_path.read_bytes(), None)
    address = x509.IPAddress(ipaddress.ip_address("127.0.0.1"))
    builder = x509.CertificateBuilder(
        issuer_name, name, key.public_key(), 1, now - DAY, now + validity
    )
    builder = builder.add_extension(
        x509.SubjectAlternativeName([address, x509.DNSName(dns_name)]), False
    )
    encoding, key_format = serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8
    path.touch(0o600)
    path.write_bytes(
        builder.sign(issuer_key or key, hashes.SHA256()).public_bytes(encoding)
        + key.private_bytes(encoding, key_format, serialization.NoEncryption())
    )
    return path
