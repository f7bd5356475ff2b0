package rookfl

import java.util.concurrent.CancellationException
import java.util.concurrent.CopyOnWriteArraySet
import java.util.concurrent.CountDownLatch
import java.util.concurrent.TimeUnit
import okhttp3.Call
import okhttp3.Response

/** [cancel], from any thread, interrupts the requests and delays of the calls that use this. */
class Cancellation {
    private val latch = CountDownLatch(1)
    private val calls = CopyOnWriteArraySet<Call>()

    val isCancelled: Boolean
        get() = latch.count == 0L

    fun cancel() {
        latch.countDown()
        for (call in calls) call.cancel()
    }

    fun throwIfCancelled() {
        if (isCancelled) throw CancellationException("the call was cancelled")
    }

    internal fun sleepMillis(durationMillis: Long) {
        latch.await(durationMillis, TimeUnit.MILLISECONDS)
        throwIfCancelled()
    }

    internal fun <T> executeCall(call: Call, readResponse: (Response) -> T): T {
        calls.add(call)
        try {
            throwIfCancelled()
            return call.execute().use(readResponse)
        } finally {
            calls.remove(call)
        }
    }
}
