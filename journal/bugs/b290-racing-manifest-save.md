# B290: a storage test raced with a save of the manifest

**Found by** a model that ran the tests on an overloaded machine. `a_fill_below_the_complete_heights_lowers_them_durably_until_custody_has_taken_it` once read 280 instead of 255.

**Cause,** by reading. The test raised the heights to 280, which is saved lazily, and then expected the earlier 255 after a restart. Both values are correct there.

**Fix.** It runs twice: once it checks the raise, and once the restart without it. Every assertion remains.

**Cost.** None in the product.
