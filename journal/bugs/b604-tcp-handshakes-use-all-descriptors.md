# B604 under `tcp`: idle connections took the storage's file descriptors

- **Found by** a model that tested the links and had not written them.
- **Symptom.** With a limit of 1,024 open files, 1,100 idle connections to the peer port ended the replica after 15 s. They needed no key.
- **Cause.** The port kept up to 1,024 unfinished handshakes whatever the limit was, and the division of descriptors counted neither those nor the links. [The exit itself](b604-open-errors-stop-a-replica.md) is a separate fault.
- **Fix.** Under `tcp`, the peer port gets a quarter of the limit, at most 2,048, and half of that for handshakes. It accepts no connection while a cancelled handshake still holds its descriptor.
- **Cost.** The client port loses those descriptors: it takes 128 connections instead of 384 at a limit of 1,024, and is unchanged at 65,536.
- **Tests.** `idle_connections_hold_no_more_descriptors_than_the_limit` and `ports_and_tcp_links_leave_the_reserved_descriptors`.
