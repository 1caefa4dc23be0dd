# B380: other users could read an archive

**Found by** a model that restored the archive's half of `new_and_existing_files_are_private`.

**Cause.** `wulan archive init` gave mode 700 only to a directory that it created, and `object_store` writes files with the umask's mode. So an archive in an existing
directory of mode 755 was readable by every user, unless the service unit set the umask. At f09f054, each start made it private.

**Fix.** The archive process restricts its directory at the start, with the data directory's function. A directory of another owner only causes a warning.

**Test.** `start_makes_an_existing_directory_private` failed without the fix.
