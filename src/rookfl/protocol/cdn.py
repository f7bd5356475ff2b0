"""The encryption of files on a CDN (docs/protocol.md, "CDN")."""

from cryptography.hazmat.primitives.ciphers import Cipher, CipherContext, algorithms, modes

KEY_SIZE = 16
# Of a file on a CDN, from an aggregator or from the store. Its path names its content.
FILE_CACHE_CONTROL = "public, max-age=31536000, immutable, no-transform"
_BLOCK_SIZE = 16


def create_file_cipher(key: bytes, offset: int = 0) -> CipherContext:
    """Return AES-CTR at byte `offset` of a file. It both encrypts and decrypts.

    A key belongs to one content, so the counter starts at 0. The file's digest authenticates it.
    """
    block_index, skipped_size = divmod(offset, _BLOCK_SIZE)
    cipher = Cipher(
        algorithms.AES128(key), modes.CTR(block_index.to_bytes(_BLOCK_SIZE))
    ).encryptor()
    cipher.update(bytes(skipped_size))
    return cipher
