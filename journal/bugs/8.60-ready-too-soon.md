# 8.60: a host was ready before the catalog knew that its disk had gone back

**How it showed.** A host on an old disk answered `/ready` with 200, and was killed at once. `db show` then claimed a purge past a delete that was in its files.

**Cause.** It was ready once it had listed its records. Lowering a figure (4.1) only begins then, and so does looking up replicas that the listing lacks.

**Fix.** `Replicas::Accounted` also waits for those. It does not wait for a folder that is stuck or has failed, or for a catalog that has been wound back.

**Test.** `AndFromTheMomentThatItsHostIsReady`.

**Cost.** A host that has something to correct is ready two calls to etcd later.
