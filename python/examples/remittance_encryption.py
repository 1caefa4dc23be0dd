"""Encrypted remittances as docs/wire-format.md defines them. It shares no code with the SDK."""

import hashlib
import hmac
import secrets
import struct
from dataclasses import dataclass

from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

MARKER = b"\xffWE\x01"
READER_BYTES = 112
# RFC 9180: DHKEM(X25519, HKDF-SHA256), HKDF-SHA256 and AES-256-GCM.
KEM_SUITE = b"HPKE-v1KEM\x00\x20"
HPKE_SUITE = b"HPKE-v1HPKE\x00\x20\x00\x01\x00\x02"


def prefix_length(data: bytes) -> bytes:
    return struct.pack("<I", len(data)) + data


def derive_secret(secret: bytes, domain: bytes, context: bytes) -> bytes:
    return hmac.digest(secret, prefix_length(domain) + context, "sha256")


def extract_key(salt: bytes, labeled_input: bytes) -> bytes:
    return hmac.digest(salt, labeled_input, "sha256")


def expand_key(key: bytes, labeled_info: bytes, length: int = 32) -> bytes:
    return hmac.digest(key, struct.pack(">H", length) + labeled_info + b"\x01", "sha256")[:length]


def derive_private_key(secret: bytes) -> X25519PrivateKey:
    key = extract_key(b"", KEM_SUITE + b"dkp_prk" + secret)
    return X25519PrivateKey.from_private_bytes(expand_key(key, KEM_SUITE + b"sk"))


def derive_public_key(secret: bytes) -> bytes:
    return derive_private_key(secret).public_key().public_bytes_raw()


def create_hpke_context(
    secret: bytes, peer_key: bytes, kem_context: bytes, info: bytes
) -> tuple[AESGCM, bytes]:
    """Return the base mode's cipher and nonce. `cryptography`'s HPKE takes no ephemeral key."""
    point = derive_private_key(secret).exchange(X25519PublicKey.from_public_bytes(peer_key))
    key = extract_key(b"", KEM_SUITE + b"eae_prk" + point)
    shared_secret = expand_key(key, KEM_SUITE + b"shared_secret" + kem_context)
    context = b"\x00" + extract_key(b"", HPKE_SUITE + b"psk_id_hash")
    context += extract_key(b"", HPKE_SUITE + b"info_hash" + info)
    key = extract_key(shared_secret, HPKE_SUITE + b"secret")
    nonce = expand_key(key, HPKE_SUITE + b"base_nonce" + context, 12)
    return AESGCM(expand_key(key, HPKE_SUITE + b"key" + context)), nonce


def encode_scope(cluster_id: bytes, payment: bytes) -> bytes:
    """`payment` is the encoding of the request id, both accounts and the amount."""
    return cluster_id + payment[-20:-18] + payment[-14:-12]


def encode_info(scope: bytes, readers: list[bytes], index: int) -> bytes:
    keys = struct.pack("<I", len(readers)) + b"".join(readers)
    return prefix_length(b"wulan-seed") + scope + keys + bytes([index])


@dataclass(frozen=True)
class Seed:
    """One may serve all payments between two banks for an hour."""

    secret: bytes
    header: bytes

    def encrypt_text(self, payment: bytes, text: bytes, nonce: bytes | None = None) -> bytes:
        nonce = nonce or secrets.token_bytes(12)
        key = derive_secret(self.secret, b"payment-key", payment + nonce)
        padded = (text + b"\x80").ljust(min(256, len(text) // 32 * 32 + 32), b"\x00")
        commitment = hashlib.sha256(b"\x0bpayment-key" + key).digest()
        return self.header + nonce + commitment + AESGCM(key).encrypt(nonce, padded, self.header)


def seal_seed(scope: bytes, readers: list[bytes], secret: bytes | None = None) -> Seed:
    """`readers` are the keys of the payer's bank, the payee's bank and any regulator."""
    secret = secret or secrets.token_bytes(32)
    header = MARKER + bytes([len(readers)])
    for index, reader in enumerate(readers):
        info = encode_info(scope, readers, index)
        ephemeral = derive_secret(secret, b"ephemeral", prefix_length(info))
        encapsulated_key = derive_public_key(ephemeral)
        cipher, nonce = create_hpke_context(ephemeral, reader, encapsulated_key + reader, info)
        header += reader + encapsulated_key + cipher.encrypt(nonce, secret, b"")
    return Seed(secret, header)


def decrypt_text(
    cluster_id: bytes, payment: bytes, envelope: bytes, reading_secret: bytes
) -> bytes:
    """Raise ValueError or InvalidTag unless every reader of `envelope` gets the returned text."""
    scope, end = encode_scope(cluster_id, payment), 5 + READER_BYTES * envelope[4]
    copies = [envelope[start : start + READER_BYTES] for start in range(5, end, READER_BYTES)]
    readers = [copy[:32] for copy in copies]
    index = readers.index(derive_public_key(reading_secret))
    peer_key, info = copies[index][32:64], encode_info(scope, readers, index)
    cipher, nonce = create_hpke_context(reading_secret, peer_key, peer_key + readers[index], info)
    seed = seal_seed(scope, readers, cipher.decrypt(nonce, copies[index][64:], b""))
    nonce = envelope[end : end + 12]
    cipher = AESGCM(derive_secret(seed.secret, b"payment-key", payment + nonce))
    text = cipher.decrypt(nonce, envelope[end + 44 :], envelope[:end]).rstrip(b"\x00")[:-1]
    if not text or text.startswith(MARKER) or seed.encrypt_text(payment, text, nonce) != envelope:
        raise ValueError("the envelope differs from the encryption of its text")
    return text


def create_content_tag(
    cluster_id: bytes, tag_secret: bytes, generation: int, reference: bytes, text: bytes
) -> bytes:
    """Return the encoded rule and digest of a payment with the remittance `text`."""
    scope = hashlib.sha256(b"\x0etagged-payment" + cluster_id + prefix_length(reference)).digest()
    key = derive_secret(tag_secret, b"content-tag", scope + bytes(2))
    digest = hashlib.sha256(b"\x0aremittance" + text).digest()
    rule = struct.pack("<H", 0x8000 + 4 * generation)
    return rule + Cipher(algorithms.AES(key), modes.ECB()).encryptor().update(digest)
