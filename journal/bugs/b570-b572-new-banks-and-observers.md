# B570 to B572: new banks and observers with other features

Found by a model that tested them and had not written them.

| | Symptom | Fix |
|---|---|---|
| B570 | A CSV with a row to a new bank was refused until `wulan members` had run. | The command fetches the banks before it refuses that row. |
| B571 | A replica that had missed `add-bank` admitted a remittance that was not encrypted to the new bank. | The client refreshes its key directory before it pays a bank without keys. No Rust test covers this. |
| B572 | The audit of an observer reported the shares that it never stores as lost. | It counts shares only for a member. |

B571 remains possible for a payment that is sent before `add-bank` executes, and executes after it.

B582 was similar: no replica could prove a range of a feed that ended before its bank was added. Such a page now extends to the block that adds the bank.
