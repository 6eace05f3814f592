"""Ed25519 by the rules of ZIP-215 (section 1). Nothing here is secret, so nothing needs to take constant time."""

import hashlib

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

P = 2**255 - 19
D = -121665 * pow(121666, -1, P) % P
ORDER = 2**252 + 27742317777372353535851937790883648493
IDENTITY = (0, 1, 1)
BASE = bytes.fromhex("58" + "66" * 31)

SMALL_ORDER = {bytes.fromhex(key) for key in """
    0000000000000000000000000000000000000000000000000000000000000000
    0100000000000000000000000000000000000000000000000000000000000000
    26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05
    c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a
    ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f
    edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f
    eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f""".split()}


def has_small_order(key):
    return key[:31] + bytes([key[31] & 0x7F]) in SMALL_ORDER


def verify(key, message, signature):
    """Whatever OpenSSL accepts, ZIP-215 accepts too. So only its refusals need the slow second opinion."""
    try:
        Ed25519PublicKey.from_public_bytes(key).verify(signature, message)
        return True
    except InvalidSignature:
        return verify_with_cofactor(key, message, signature)


def verify_with_cofactor(key, message, signature):
    a, r = decompress(key), decompress(signature[:32])
    s = int.from_bytes(signature[32:], "little")
    if a is None or r is None or s >= ORDER:
        return False
    k = int.from_bytes(hashlib.sha512(signature[:32] + key + message).digest(), "little") % ORDER
    x1, y1, z1 = multiply(8 * s, decompress(BASE))
    x2, y2, z2 = multiply(8, add(r, multiply(k, a)))
    return (x1 * z2 - x2 * z1) % P == 0 and (y1 * z2 - y2 * z1) % P == 0


def decompress(encoding):
    """Returns projective coordinates, or None off the curve. A y of P or more is reduced, and x may be minus zero."""
    sign, y = divmod(int.from_bytes(encoding, "little"), 2**255)
    square = (y * y - 1) * pow(D * y * y + 1, -1, P) % P
    x = pow(square, (P + 3) // 8, P)
    if x * x % P != square:
        x = x * pow(2, (P - 1) // 4, P) % P
    if x * x % P != square:
        return None
    return (x if x % 2 == sign else -x, y, 1)


def add(first, second):
    """The curve's addition law, with the denominators gathered in z. It also holds for doubling."""
    (x1, y1, z1), (x2, y2, z2) = first, second
    xx, yy, zz = x1 * x2 % P, y1 * y2 % P, z1 * z2 % P
    twist = D * xx * yy % P
    under_x, under_y = (zz * zz + twist) % P, (zz * zz - twist) % P
    return (zz * (x1 * y2 + x2 * y1) * under_y % P, zz * (yy + xx) * under_x % P, under_x * under_y % P)


def multiply(scalar, point):
    product = IDENTITY
    for bit in bin(scalar)[2:]:
        product = add(product, product)
        if bit == "1":
            product = add(product, point)
    return product
