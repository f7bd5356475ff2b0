package rookfl

import java.nio.ByteBuffer
import kotlin.math.abs
import kotlin.math.floor
import kotlin.math.max
import kotlin.math.round
import kotlin.random.Random

internal const val BLOCK_SIZE = 128
private const val SCALE_SIZE = 4
private const val FLOAT16_SUBNORMAL_STEP = 1f / (1 shl 24)
private const val FLOAT16_MIN_NORMAL_BITS = 0x400
private const val EXPONENT_BIAS_DIFFERENCE = (127 - 15) shl 23

/** The block quantization of docs/protocol.md. A row is a little-endian buffer of [rowSize]. */
internal enum class Encoding(private val bitCount: Int) {
    FLOAT16(16),
    INT8(8),
    INT4(4),
    INT2(2);

    private val codeByteCount = BLOCK_SIZE * bitCount / 8
    private val maxCode = (1 shl (bitCount - 1)) - 1
    val wireName = name.lowercase()
    val rowSize = SCALE_SIZE + codeByteCount

    fun decodeRow(row: ByteBuffer, block: FloatArray) {
        val scale = row.getFloat(0)
        for (index in block.indices) block[index] = decodeRatio(row, index) * scale
    }

    /** Encodes the first [count] values of [block]. Integer codes are rounded stochastically. */
    fun encodeRow(block: FloatArray, count: Int, row: ByteBuffer, random: Random) {
        // `max` propagates NaN into the scale, so the server refuses a diverged update.
        var scale = 0f
        for (index in 0 until count) scale = max(scale, abs(block[index]))
        val bytes = row.array()
        bytes.fill(0)
        row.putFloat(0, scale)
        if (scale == 0f) return
        for (index in 0 until count) {
            val ratio = block[index] / scale
            if (this == FLOAT16) {
                row.putShort(SCALE_SIZE + 2 * index, encodeFloat16(ratio))
                continue
            }
            val scaled = ratio * maxCode
            val lower = floor(scaled)
            val code = lower.toInt() + if (random.nextFloat() < scaled - lower) 1 else 0
            val field = (code and (1 shl bitCount) - 1) shl bitCount * (index / codeByteCount)
            val offset = SCALE_SIZE + index % codeByteCount
            bytes[offset] = (bytes[offset].toInt() or field).toByte()
        }
    }

    private fun decodeRatio(row: ByteBuffer, index: Int): Float {
        if (this == FLOAT16) return decodeFloat16(row.getShort(SCALE_SIZE + 2 * index))
        val byte = row.get(SCALE_SIZE + index % codeByteCount).toInt()
        val endBit = bitCount * (index / codeByteCount + 1)
        // The arithmetic right shift extends the sign.
        return ((byte shl 32 - endBit) shr 32 - bitCount).toFloat() / maxCode
    }

    companion object {
        /** Returns null for float32. */
        fun findByName(wireName: String): Encoding? = entries.find { it.wireName == wireName }
    }
}

// Java has these conversions only from version 20. Both handle magnitudes up to 1.
private fun decodeFloat16(code: Short): Float {
    val bits = code.toInt() and 0x7fff
    val magnitude =
        if (bits < FLOAT16_MIN_NORMAL_BITS) bits * FLOAT16_SUBNORMAL_STEP
        else Float.fromBits((bits shl 13) + EXPONENT_BIAS_DIFFERENCE)
    return if (code < 0) -magnitude else magnitude
}

private fun encodeFloat16(ratio: Float): Short {
    val stepCount = abs(ratio) / FLOAT16_SUBNORMAL_STEP
    val bits = abs(ratio).toRawBits() - EXPONENT_BIAS_DIFFERENCE
    // Both branches round a tie to the even code.
    val magnitude =
        if (stepCount < FLOAT16_MIN_NORMAL_BITS) round(stepCount).toInt()
        else (bits + 0xfff + (bits shr 13 and 1)) shr 13
    return (magnitude or (ratio.toRawBits() ushr 31 shl 15)).toShort()
}
