// Checks the encrypted ranges in the file that is the argument, and prints their names.
package rookfl

import java.io.File
import org.json.JSONArray

fun main(arguments: Array<String>) {
    val vectors = JSONArray(File(arguments.single()).readText())
    for (vector in List(vectors.length(), vectors::getJSONObject)) {
        val cipher = createFileCipher(vector.getString("key"), vector.getLong("offset"))
        val plaintext = formatHex(cipher.update(parseHex(vector.getString("ciphertext"))))
        check(plaintext == vector.getString("plaintext")) { "$vector: the plaintext is $plaintext" }
        println(vector.getString("name"))
    }
}
