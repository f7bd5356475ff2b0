// A `SecureDevice`'s report history in a directory, which several Node processes may open.

import fs from "node:fs";

const FILE_PATTERN = /^reports(?:-([0-9]+))?\.json$/;

/** Each save has its own file. Revision 0 is `reports.json`. */
function listRevisions(directory) {
  const matches = fs.readdirSync(directory).map((name) => FILE_PATTERN.exec(name));
  return matches.filter(Boolean).map(([, revision]) => Number(revision ?? 0));
}

/** Returns the options `history` and `saveHistory`, which throws after another process's save. */
export function openHistory(directory) {
  const formatPath = (revision) => `${directory}/reports${revision ? `-${revision}` : ""}.json`;
  const revisions = listRevisions(directory);
  let revision = Math.max(0, ...revisions);

  function saveHistory(history) {
    const temporaryPath = `${directory}/reports-${crypto.randomUUID()}.tmp`;
    const conflict = new Error(`another process has saved a report history in ${directory}`);
    fs.writeFileSync(temporaryPath, JSON.stringify(history), { flush: true });
    try {
      // Unlike a rename, this fails if the file exists.
      fs.linkSync(temporaryPath, formatPath(revision + 1));
    } catch (error) {
      throw error.code === "EEXIST" ? conflict : error;
    } finally {
      fs.rmSync(temporaryPath);
    }
    // The other process may have saved twice, and deleted its first file.
    const stored = listRevisions(directory);
    if (Math.max(...stored) !== revision + 1) throw conflict;
    revision++;
    const descriptor = fs.openSync(directory, "r");
    fs.fsyncSync(descriptor);
    fs.closeSync(descriptor);
    for (const old of stored) if (old < revision) fs.rmSync(formatPath(old), { force: true });
  }

  const history = revisions.length ? JSON.parse(fs.readFileSync(formatPath(revision))) : {};
  return { history, saveHistory };
}
