# The cost of execution

`execution_benchmark` took 2.1 to 2.4 µs for each instant payment. Software prefetches, an index with linear probing and parallel hashes lowered that to 1.3.
