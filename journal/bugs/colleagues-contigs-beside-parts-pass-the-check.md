# A colleague's contigs beside parts passed the check

**Found by.** An independent tester of secrets, permissions and shared folders, a model.

**How it showed.** A colleague put a `contigs.fa` into a sticky OUT that held parts. `check` exited with 0, and `evaluate` judged that file.

**Cause.** `check` looked only at the names in the receipt, and `evaluate` took any file of that name before the manifest.

**Fix.** `check` refuses another user's file under the name of a result. `evaluate` refuses a file that neither the user nor the manifest's owner has put
in the place of parts, and passes over such a part.

**Test.** `a_neighbours_file_under_the_name_of_a_result_is_neither_passed_nor_judged`.

**Cost.** `check` lists OUT once more.
