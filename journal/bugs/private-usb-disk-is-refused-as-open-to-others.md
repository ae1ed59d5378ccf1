# A private USB disk is refused as open to others (open)

**Found by.** An independent tester of the fixes to joins and guards, a model.

**How it showed.** OUT was on a mount with fixed modes, under a folder of root's that let only the user in by an access list, as desktops make them. The job was refused, though no colleague could reach it. `4d8eec97` assembles there.

**Cause.** By reading, `Folder::is_within_reach` takes a folder for closed only by its owner and mode, and reads no access list.

**What was tried.** Nothing.

**Test.** [The script](../../tests/known/neighbours/private-usb-disk-is-refused-as-open-to-others.sh) is expected to fail.
