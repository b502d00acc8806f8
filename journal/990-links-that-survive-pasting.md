# Links that survive pasting

## The problem

A link was refused if it came with a direction mark, as in Persian text, a capital, a final dot, quotes or an inner space. Lower case, or markup that eats underscores, destroyed it. A byte-order mark broke every kind of file.

## Options

| option | outcome |
|---|---|
| Trim a list of known marks and punctuation | Reasoned only. It cannot tell an inner space from the words after a link |
| Read pieces until the checksum fits | **Chosen.** It needs no list. A wrong end passes with a chance of 2^-32 for each piece |
| Keep base64url | Case and `_` carry data, so no reader can mend their loss |
| Base32 | **Chosen.** It is a fifth longer. A front that has an address now leaves out its empty pin, which saves 23 bytes |

Two different links in one text are refused, since either may be the censor's. Links of revision 2 are read by the same search, in `migrate.go`.
Files are read by one function, with `golang.org/x/text`'s `BOMOverride`.

## Not done

A link with spaces that is given to the shell without quotes is still several arguments, and is refused. Its pieces would stay in the process list.
