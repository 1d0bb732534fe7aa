# The fault harness killed other tests' nodes

**Symptom:** In two full runs on a busy machine, a node of an unrelated test's new cluster ended with no word of its own. The second time its log said that signal 9 had ended it. Memory was plentiful.

**Cause, found by reading:** To find a node's processes, the harness took every process in the session of any of that node's earlier lives. With 32,768 process ids and a busy machine, an id soon comes
round again, and each node of a local cluster leads a session. The kill itself was not caught in the act.

**Fix:** The harness uses the product's `Session`, which knows when its leader's id has been used again.
