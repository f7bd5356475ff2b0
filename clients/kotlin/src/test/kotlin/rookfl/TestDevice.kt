// Devices that follow the conformance contract (clients/README.md) and print JSON lines of events.
// ROOKFL_OPTIONS is an optional JSON object of test settings. A line on stdin cancels the calls.
package rookfl

import com.sun.management.OperatingSystemMXBean
import java.io.File
import java.lang.management.ManagementFactory
import java.security.KeyStore
import java.security.cert.CertificateFactory
import javax.net.ssl.SSLContext
import javax.net.ssl.TrustManagerFactory
import javax.net.ssl.X509TrustManager
import kotlin.concurrent.thread
import kotlin.system.exitProcess
import okhttp3.ConnectionPool
import okhttp3.OkHttpClient
import org.bouncycastle.util.encoders.Hex
import org.json.JSONObject
import rookfl.secure.SecureDevice

private val settings = JSONObject(System.getenv("ROOKFL_OPTIONS") ?: "{}")
private val cancellation = Cancellation()
private val FINAL_OUTCOMES = setOf(Outcome.JOB_FINISHED, Outcome.CANCELLED, Outcome.LIMIT_REACHED)

private fun printEvent(name: String, vararg fields: Pair<String, Any?>) =
    println(JSONObject(mapOf("event" to name, *fields).filterValues { it != null }))

private fun createHttpClient(): OkHttpClient {
    if (!settings.has("ca_file")) return OkHttpClient()
    val store = KeyStore.getInstance(KeyStore.getDefaultType()).apply { load(null) }
    File(settings.getString("ca_file")).inputStream().use {
        val certificate = CertificateFactory.getInstance("X.509").generateCertificate(it)
        store.setCertificateEntry("ca", certificate)
    }
    val managers = TrustManagerFactory.getInstance("PKIX").apply { init(store) }.trustManagers
    val context = SSLContext.getInstance("TLS").apply { init(null, managers, null) }
    return OkHttpClient.Builder()
        .sslSocketFactory(context.socketFactory, managers.single() as X509TrustManager)
        .build()
}

private fun trainModel(task: TrainingTask): TrainingResult? {
    printEvent("training", "settings" to task.settings, "entry_job_id" to task.entryJobId)
    when (settings.optString("trainer")) {
        "block" -> task.cancellation.sleepMillis(Long.MAX_VALUE)
        "decline" -> return null
        "interrupt" -> throw InterruptedException()
        "omit_tensors" -> return TrainingResult(emptyMap(), 1)
    }
    val loss = (task.model["loss"] as? FloatTensor)?.values?.first() ?: 2.5f
    for (tensor in task.model.values) {
        for (index in 0 until tensor.size) {
            when (tensor) {
                is FloatTensor -> tensor.values[index] += (1 - tensor.values[index]) / 2
                is IntegerTensor -> tensor[index] += settings.optLong("integer_step")
            }
        }
    }
    val metrics = mapOf("loss" to loss.toDouble(), "accuracy" to Double.NaN, "not_collected" to 1.0)
    return TrainingResult(task.model, 10, metrics)
}

private fun getValues(query: JSONObject): List<Any> =
    settings.getJSONArray("values").run { List(length(), ::get) }.also {
        printEvent("answering", "kind" to query.getString("kind"))
    }

private fun fetchModels(client: DeviceClient) {
    val kind = settings.getString("fetch")
    if (kind == "latest") return printEvent(kind, "version" to client.fetchLatestModel().version)
    val release = if (kind == "stored") client.getStoredRelease() else client.fetchRelease()
    val file = release.model?.file?.path
    val artifacts = release.artifacts.mapValues { it.value.file.path }.ifEmpty { null }?.let(::JSONObject)
    val fields = arrayOf("file" to file, "artifacts" to artifacts, "error" to release.error?.code)
    printEvent(kind, "number" to release.number, *fields)
}

private fun createSecureDevice(directory: File, index: Int): SecureDevice? {
    val key = System.getenv("ROOKFL_DEVICE_KEY")?.split(",")?.get(index) ?: return null
    File(directory.apply { mkdirs() }, "secure.key").writeBytes(Hex.decode(key))
    return SecureDevice(directory, System.getenv("ROOKFL_HOLDER_KEYS")?.split(",")?.map(::listOf))
}

private fun runDevice(arguments: List<String>, token: String, index: Int, http: OkHttpClient) {
    val directory = File(System.getenv("ROOKFL_STORAGE"), "$index")
    val options =
        DeviceOptions(
            locale = settings.optString("locale", "iw_IL"),
            linkClass = 2,
            attributes = mapOf("tier" to "low"),
            appVersion = "1.0",
            maxBytesPerDay = settings.optLong("max_bytes", Long.MAX_VALUE),
            maxRoundsPerDay = settings.optInt("max_rounds", Int.MAX_VALUE),
            maxWaitMillis = settings.optLong("max_wait_millis", 1000),
            canPrefetch = settings.optBoolean("can_prefetch", true),
            followsPlan = settings.has("examples_per_second"),
            exampleCount = settings.findNumber("example_count")?.toLong(),
            examplesPerSecond = settings.findNumber("examples_per_second"),
            otherJobIds = System.getenv("ROOKFL_OTHER_JOB_IDS")?.split(",").orEmpty(),
            secureDevice = createSecureDevice(directory, index),
            queries = settings.getStringSet("queries").associateWith { ValueSource(::getValues) },
            releaseArtifacts = settings.getStringSet("artifacts"),
            releaseKeys = settings.getStringSet("release_keys").toList(),
        )
    val provider = TokenProvider { if (it) token else settings.optString("first_token", token) }
    val client = DeviceClient(arguments.drop(1), arguments[0], provider, directory, options, http)
    if (settings.has("fetch")) return fetchModels(client)
    val system = ManagementFactory.getOperatingSystemMXBean() as OperatingSystemMXBean
    do {
        val result =
            if (arguments[0] in options.queries) client.runQuery(cancellation)
            else client.runRound(cancellation, ::trainModel)
        printEvent(
            result.outcome.name.lowercase(),
            "update_id" to result.updateId,
            "delay_millis" to result.nextCallDelayMillis,
            "error" to result.error?.code,
            "invalid_value_count" to result.invalidValueCount,
            "thread_cpu_nanos" to ManagementFactory.getThreadMXBean().currentThreadCpuTime,
            "process_cpu_nanos" to system.processCpuTime,
        )
        val isFinal = result.outcome in FINAL_OUTCOMES
        if (!isFinal) Thread.sleep(result.nextCallDelayMillis!!)
    } while (!isFinal)
}

fun main(arguments: Array<String>) {
    Thread.setDefaultUncaughtExceptionHandler { _, error ->
        error.printStackTrace()
        printEvent("exception", "message" to error.message)
        exitProcess(1)
    }
    thread(isDaemon = true) { if (readlnOrNull() != null) cancellation.cancel() }
    val sharedClient = createHttpClient()
    val threads =
        System.getenv("ROOKFL_TOKEN").split(",").mapIndexed { index, token ->
            val httpClient = sharedClient.newBuilder().connectionPool(ConnectionPool()).build()
            thread { runDevice(arguments.toList(), token, index, httpClient) }
        }
    threads.forEach { it.join() }
}
