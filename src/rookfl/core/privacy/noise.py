"""An exact sampler of the discrete Gaussian distribution, driven by ChaCha20.

It uses integers only. Floating-point noise leaks its input through the values that it cannot
take, and its last bit depends on the machine, which would break `rookfl verify`. The method is
Karney's rejection sampler, with the Bernoulli trials of Canonne, Kamath and Steinke.
"""

import numpy as np
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms
from numpy.typing import NDArray

from rookfl.system.jit import lazy_numba as numba
from rookfl.tensors import IntVector

# A trial multiplies the standard deviation by 256 in int64.
MAX_STANDARD_DEVIATION = 2**54

_CHUNK_SIZE = 2**16
_UNIFORM_BYTE_COUNT = 7


def sample_discrete_gaussian(key: bytes, standard_deviation: int, count: int) -> IntVector:
    """Return independent integers x with P(x) proportional to exp(-(x / standard_deviation)² / 2).

    The 32 bytes of `key` determine the result.
    """
    if not 1 <= standard_deviation <= MAX_STANDARD_DEVIATION:
        raise ValueError(
            f"standard_deviation is {standard_deviation}; expected 1 to {MAX_STANDARD_DEVIATION}"
        )
    cipher = Cipher(algorithms.ChaCha20(key, bytes(16)), None).encryptor()
    mask = 2 ** (standard_deviation - 1).bit_length() - 1
    samples, sample_count, unused = np.empty(count, np.int64), 0, b""
    while sample_count < count:
        stream = unused + cipher.update(bytes(_CHUNK_SIZE))
        added_count, used_size = _fill_samples(
            samples[sample_count:], np.frombuffer(stream, np.uint8), standard_deviation, mask
        )
        sample_count, unused = sample_count + added_count, stream[used_size:]
    return samples


def compile_sampler() -> None:
    """Compile the loop now, so that no publication waits for the compiler."""
    sample_discrete_gaussian(bytes(32), 1, 1)


@numba.njit(nogil=True, cache=True)
def _fill_samples(
    samples: IntVector, stream: NDArray[np.uint8], deviation: int, mask: int
) -> tuple[int, int]:
    """Fill `samples` until `stream` ends. Return the number of samples and of bytes used."""
    offset = 0

    def draw_byte() -> int:
        nonlocal offset
        offset += 1
        # An attempt that reads past the end is repeated on a longer stream.
        return np.int64(stream[offset - 1 if offset <= stream.size else offset % stream.size])  # type: ignore[return-value]

    def draw_bernoulli(numerator: int, denominator: int) -> bool:
        """Compare the fraction with a uniform number, one base-256 digit at a time."""
        remainder = numerator
        while 0 < remainder < denominator:
            remainder = 256 * remainder - draw_byte() * denominator
        return remainder > 0

    def draw_exponential_trial(numerator: int, denominator: int, power: int) -> bool:
        """Succeed with probability exp(-x**power / power), for x = numerator / denominator <= 1."""
        term = 1
        while (
            draw_bernoulli(1, term * power)
            and draw_bernoulli(numerator, denominator)
            and (power == 1 or draw_bernoulli(numerator, denominator))
        ):
            term += 1
        return term % 2 == 1

    count = used_size = 0
    while count < samples.size:
        # The magnitude is (k + x) * deviation, and each trial contributes a factor of its density
        # exp(-k / 2) * exp(-k * (k - 1) / 2) * exp(-k * x) * exp(-x**2 / 2).
        k = 0
        while draw_exponential_trial(1, 1, 2):
            k += 1
        is_accepted = True
        for _ in range(k * (k - 1)):
            is_accepted = is_accepted and draw_exponential_trial(1, 1, 2)
        bits = 0
        for _ in range(_UNIFORM_BYTE_COUNT):
            bits = bits << 8 | draw_byte()
        sign, remainder = 1 - 2 * (bits & 1), bits >> 1 & mask
        magnitude = k * deviation + remainder
        # Both signs of 0 would make it twice as likely.
        is_accepted = is_accepted and remainder < deviation and (magnitude > 0 or sign > 0)
        for _ in range(k):
            is_accepted = is_accepted and draw_exponential_trial(remainder, deviation, 1)
        is_accepted = is_accepted and draw_exponential_trial(remainder, deviation, 2)
        if offset > stream.size:
            break
        used_size = offset
        if is_accepted:
            samples[count] = sign * magnitude
            count += 1
    return count, used_size
