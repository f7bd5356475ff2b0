// Stores a locale's release in a directory: java FetchReleaseKt LOCALE DIRECTORY URL...

import java.io.File
import rookfl.DeviceClient
import rookfl.DeviceOptions

fun main(arguments: Array<String>) {
    val (locale, directory) = arguments
    val options =
        DeviceOptions(
            locale = locale,
            releaseArtifacts = setOf("android", "vocabulary", "int8"),
            fetchesReleasedModel = false,
            releaseKeys = listOf(System.getenv("RELEASE_KEY")),
        )
    val token = System.getenv("ROOKFL_TOKEN")
    val client = DeviceClient(arguments.drop(2), "keyboard", { token }, File(directory), options)
    val release = client.fetchRelease()
    release.error?.let { throw it }
    for ((name, artifact) in release.artifacts) artifact.file.copyTo(File(directory, name), true)
    println("$locale: ${release.artifacts.getValue("int8").readTensors().size} tensors")
}
