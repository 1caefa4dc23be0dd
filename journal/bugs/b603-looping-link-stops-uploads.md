# B603: a looping link stops an archive's uploads

Open. The object store fails to list a directory with a symbolic link that loops, so nothing is uploaded there until it is removed. Nothing false is attested.
Release 0.4.0 tolerated such an entry. A [restored test](../weakened-tests.md) found it.
