# An upgrade without locks deletes a node's new record

**Found by.** An independent tester of faults at sites, a model.

**How it showed.** Three peers upgraded one state folder at once, on a filesystem without locks. A slow host deleted a record, and the command was refused from then on.

**Cause.** A writer removes the file that it has just written if the folder's mark has gone, since another host is then deleting the folder. The upgrade renames that mark.

**Fix.** It does so only if the folder has no mark at all.

**Test.** The finder's script passes. The project has no test of its own.

**Cost.** None.
