// The body of a masked upload (docs/protocol.md).
package rookfl.secure

import java.io.OutputStream
import java.util.zip.CRC32
import kotlin.math.max
import kotlin.math.min
import rookfl.allocateBuffer
import rookfl.formatHex

private val MAGIC = "rookfl".toByteArray() + byteArrayOf(0, 1)
private const val MAX_TOKEN_SIZE = 2048
// The magic number, the header, the envelope size and the CRC-32.
private const val REPORT_OVERHEAD = 8 + 90 + 2 + 4
// The encapsulated key, the seed, the signature and the authentication tag.
private const val ENVELOPE_OVERHEAD = 2 * KEY_SIZE + SIGNATURE_SIZE + 16
private const val CHUNK_LENGTH = 4096

/** [drawWords] fills its array with that many words from an index on, and may be random. */
internal class EncodedUpdate(
    val weight: Long,
    val tail: LongArray,
    val maxNorm: Double = Double.POSITIVE_INFINITY,
    val drawWords: (words: IntArray, start: Int, count: Int) -> Unit,
)

internal fun getReportSize(descriptor: Descriptor, token: String): Long {
    val envelopesSize = descriptor.keys.size * (ENVELOPE_OVERHEAD + token.length)
    val wordsSize = (descriptor.valueCount.toLong() + CHECKSUM_LENGTH) / 8 * descriptor.bitCount
    return REPORT_OVERHEAD + envelopesSize + 8 * (descriptor.tailCount + 1) + wordsSize
}

/** Returns the update ID. Only test vectors pass [seeds]. */
internal fun writeReport(
    output: OutputStream,
    descriptor: Descriptor,
    sliceIndex: Int,
    update: EncodedUpdate,
    token: String,
    deviceKey: ByteArray,
    seeds: List<ByteArray> = List(2) { createRandomBytes(KEY_SIZE) },
    updateId: ByteArray = createRandomBytes(16),
): String {
    checkSafety(update.tail.size == descriptor.tailCount) {
        "the update has ${update.tail.size} tail words; tail_count is ${descriptor.tailCount}"
    }
    checkSafety(token.length <= MAX_TOKEN_SIZE) {
        "the token has ${token.length} bytes; the limit is $MAX_TOKEN_SIZE"
    }
    val listed = allocateBuffer(26).put(updateId).putShort(sliceIndex.toShort()).putLong(update.weight)
    val header = listed.array() + hashParts("seed", seeds[0]) + hashParts("seed", seeds[1])
    val message = hashParts("report", descriptor.digest, header)
    val proof = signMessage(deviceKey, message) + token.toByteArray()
    val envelopes =
        descriptor.keys.map {
            val seed = seeds[it.holderIndex / 2]
            sealMessage(it.encryptionKey, message + it.holderIndex.toByte(), seed + proof)
        }
    val envelopeSize = allocateBuffer(2).putShort(envelopes[0].size.toShort()).array()
    val prefix = envelopes.fold(MAGIC + header + envelopeSize, ByteArray::plus)
    output.write(prefix)
    output.write(allocateBuffer(4).putInt(CRC32().apply { update(prefix) }.value.toInt()).array())
    // At least 39% of the roundings are within the bound.
    while (!MaskedVector(descriptor, seeds).writeUpdate(output, update)) continue
    return formatHex(updateId)
}

/** Draws, masks and packs one chunk at a time, so that the words need no array of their own. */
private class MaskedVector(private val descriptor: Descriptor, seeds: List<ByteArray>) {
    private val wordSize = if (descriptor.bitCount <= 16) 2 else 4
    private val wordCount = descriptor.valueCount + CHECKSUM_LENGTH
    private val tailSize = 8 * (descriptor.tailCount + 1)
    private val masks = seeds.map { openStream("mask", it) }
    private val coefficients = openStream("checksum", ByteArray(0))
    private val packed = ByteArray(wordCount / 8 * descriptor.bitCount)

    /** Writes nothing and returns false if the words exceed the update's `maxNorm`. */
    fun writeUpdate(output: OutputStream, update: EncodedUpdate): Boolean {
        val tail = maskTail(update.tail)
        val words = IntArray(CHUNK_LENGTH)
        val checksum = IntArray(CHECKSUM_LENGTH)
        var square = 0.0
        for (start in 0 until descriptor.valueCount step CHUNK_LENGTH) {
            val count = min(CHUNK_LENGTH, descriptor.valueCount - start)
            val factors = coefficients.readBytes(wordSize * count).array()
            update.drawWords(words, start, count)
            for (index in 0 until count) {
                square += words[index].toDouble() * words[index]
                checksum[index % CHECKSUM_LENGTH] += words[index] * (readWord(factors, index) or 1)
            }
            packMaskedWords(words, start, count)
        }
        if (square > update.maxNorm * update.maxNorm) return false
        packMaskedWords(checksum, descriptor.valueCount, CHECKSUM_LENGTH)
        output.write(tail)
        // A file stream copies each write into native memory.
        for (start in packed.indices step CHUNK_LENGTH) {
            output.write(packed, start, min(CHUNK_LENGTH, packed.size - start))
        }
        return true
    }

    private fun openStream(label: String, seed: ByteArray) =
        Keystream(hashParts(label, descriptor.digest, seed), max(tailSize, wordSize * CHUNK_LENGTH))

    private fun maskTail(tail: LongArray): ByteArray {
        val factors = coefficients.readBytes(tailSize)
        val checksum = tail.indices.sumOf { tail[it] * (factors.getLong(8 * it) or 1) }
        val streams = masks.map { it.readBytes(tailSize) }
        val result = allocateBuffer(tailSize)
        for ((index, word) in (tail + checksum).withIndex()) {
            result.putLong(word + streams.sumOf { it.getLong(8 * index) })
        }
        return result.array()
    }

    private fun readWord(bytes: ByteArray, index: Int): Int {
        val offset = wordSize * index
        val low = (bytes[offset].toInt() and 0xff) or (bytes[offset + 1].toInt() and 0xff shl 8)
        if (wordSize == 2) return low
        return low or (bytes[offset + 2].toInt() and 0xff shl 16) or (bytes[offset + 3].toInt() shl 24)
    }

    private fun packMaskedWords(words: IntArray, start: Int, count: Int) {
        for (mask in masks) {
            val bytes = mask.readBytes(wordSize * count).array()
            for (index in 0 until count) words[index] += readWord(bytes, index)
        }
        val planeCount = descriptor.bitCount / 8
        for (plane in 0 until planeCount) {
            val offset = plane * wordCount + start
            repeat(count) { packed[offset + it] = (words[it] shr 8 * plane).toByte() }
        }
        val width = descriptor.bitCount % 8
        val rowLength = wordCount / 8 * width
        for (index in 0 until if (width > 0) count else 0) {
            val offset = planeCount * wordCount + (start + index) % rowLength
            val field = (words[index] shr 8 * planeCount) and (1 shl width) - 1
            val shift = width * ((start + index) / rowLength)
            packed[offset] = (packed[offset].toInt() or (field shl shift)).toByte()
        }
    }
}
