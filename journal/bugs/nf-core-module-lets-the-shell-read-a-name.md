# The module for nf-core let the shell interpret a sample's name

**Found by.** An independent tester of secrets, permissions and shared folders, a model, by reading.

**How it showed.** A name with a space, a bracket or a semicolon broke the script, or ran as a command.

**Cause.** The prefix stood in the script without quotes.

**Fix.** It stands between single quotes, and its own are escaped.

**Test.** `the_module_for_nf_core_takes_several_lanes_and_gives_every_result_under_the_name_of_the_sample` has such a name. It fills the script in by itself,
so the one line of Groovy that escapes a quote has not been run.

**Cost.** None.
