# Ambiguous input

## Problem

Release 0.3.0 answered another puzzle than the one meant, with exit status 0. A lot whose red car was `r`
took 0 moves instead of 2, because an `A` elsewhere became the target. `-` and `0` as empty cells gave
"unsolvable". A decimal comma in an unused column of a semicolon file gave 28 positions instead of 21.

## The rule

| option | result |
| --- | --- |
| Read literally and warn | The state of 0.3.0 for `0`. A script reads the result and not the warning. Rejected. |
| Require an option for every foreign form | Right, but refuses files that have one sensible reading. Rejected. |
| Accept a reading if the others are invalid, and otherwise name the option that decides | Chosen |

The exit row is the evidence for most questions: which car is the target, whether coordinates count from 0,
which way `y` runs, and whether `x` is the row.

Three readings are conventions and not proofs:

- A border of `#` around a lot is a frame. Read literally, a closed border makes every lot unsolvable.
- The tiles 1 to n have the ordered goal with the empty cell last. Read literally, they are identical pieces
  without a goal.
- `x,y` is a car's cell with the least coordinates. The two directions of `y` are then mirror images, so a wrong
  choice changes no count. A list with `y` upward that gives each car's top cell is misread unless cars collide.

## What failed

- Refusing `col,row` lists that also fit the board when counted from 0 rejected a documented request of 0.3.0
  (`X,H,1,1,2` on a board of size 4). Those columns are defined to count from 1, so only a 0 overrides that.
- Accepting one extra empty field if every row has one would hide a decimal comma in every row before an empty
  last column. Extra empty fields are accepted only if the last column is a required one.

## CSV library

Boost.Tokenizer took one line at a time, so it could not read a quoted line break. libcsv can, and its strict mode
rejects an unclosed quote, which would otherwise swallow the following cars. It reports no positions, so it is
fed one character at a time.

## Error positions

toml++ gives each value's position; nlohmann/json 3.11.2 gives none. Both texts are parsed a second time after an
error, JSON with the library's lexer, so valid input pays nothing for positions. The cell's offset in the decoded
string is then mapped through the literal's escapes.
