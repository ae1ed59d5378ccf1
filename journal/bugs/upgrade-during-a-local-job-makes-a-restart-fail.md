# A local job could not restart its nodes once thresh had been installed anew

**Found by.** A tester of the operator's tools.

**How it showed.** The executable was replaced while a job ran, and then two nodes died. The job failed with 1, and the build that
could have resumed it was gone.

**Cause.** The launcher started its nodes by the path of its executable, which Linux then gives as deleted.

**Fix.** If that path is gone, it starts them through `/proc/self/exe`.

**Test.** `children_are_restarted_after_thresh_has_been_installed_anew`. Without the fix the launcher exits with 1.

**Independent check.** The script that showed the bug holds. No further case was tried.
