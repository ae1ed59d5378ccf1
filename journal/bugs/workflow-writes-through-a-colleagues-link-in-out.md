# The workflow wrote through a colleague's link

**Found by.** An independent tester of the guards, a model.

**How it showed.** `tables/a/.made-of` was a link to private reads, which shrank from 830,682 to 256 bytes. The workflow also overwrote a `tables.tsv` of the user's.

**Cause.** It wrote with the shell's `>` and with `write_text`.

**Fix.** `files.py` makes each file anew, and refuses another user's link in the place of a folder. `.made-of` is no longer written, and the matrix's sheet lies in the run's own folder.

**Test.** `test_no_file_is_written_through_a_link` and `test_another_users_link_in_the_place_of_a_folder_is_refused`. Both fail without the fix.

**Cost.** None. Folders are checked by name, and Snakemake and MultiQC write files of their own, so a colleague who exchanges a folder during a run is not kept out.
