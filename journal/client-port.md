# The client port

A full port detaches datagram sessions from their connections, and one thread serves all datagrams.
