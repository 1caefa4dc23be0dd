//! Tests of one mempool through its interface, and of several on a virtual network.

mod admission;
mod cluster;
mod coded;
mod faults;
mod large_cluster;
mod load;
mod single;
mod thin_forms;
mod verifiers;
mod windows;
