# The scaffolds of a closed result were open to all

**Found by.** An independent tester of the state and of other users, a model.

**How it showed.** An assembly of private reads had the mode 600. If it was in parts, or had been compressed in its place, `scaffold` wrote all of its bases with the mode 644.

**Cause.** A closed result was known by six exact names.

**Fix.** Any file beside a receipt closes what is made of it, if its mode is more closed than the umask asks. So does an assembly, a relative or a table wherever it lies, since it may be a result that was moved.

**Test.** `it_is_so_whatever_name_or_form_those_contigs_have_by_then`.

**Cost.** A public genome that someone keeps with the mode 600 or 640 closes the results too. The log names the file, and the `chmod` that opens them.
