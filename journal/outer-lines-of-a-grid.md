# Which lines of a bare grid are rows

## Problem

0.4.1 solved `easy` above a four-wide tray as one more row, and likewise titles in capitals and captions. It read `4-1-3` as five cells,
and refused notes, car lists without a header and a count of `-1`. Models that tested the release found these. Four earlier fixes
([bugs/first-row-read-as-title.md](bugs/first-row-read-as-title.md)) had each added a predicate for "this is a title" and kept "row" as the default.

## Decision

The default is now to ask. An outer line of only letters and digits is a row if it continues two cells of its neighbor, or if a size,
a frame, a lot, complete tiles or a title fixes the row count. `outer_line.cc` compares one line with the rows. `grid_bounds.cc` tries the
grid with and without each outer line, and accepts a reading only if it is the one that such evidence selects. Both ends use the same code.

Car lists without a header work alike: of eight orders and origins of their three numbers, one must give a valid lot with the target in the exit row.

## Measurements

12,000 generated trays, lots and tile puzzles per seed, with five symbols for empty cells, separators, frames, markers, sizes, titles,
captions, and a deleted cell in an outer row. The last seed was not used for tuning. A file with a deleted cell must be refused.

| files | 0.4.1: right, refused, silently wrong | now |
| --- | --- | --- |
| Only a grid | 3,981, 337, 105 | 3,982, 441, 0 |
| With a title | 1,318, 2,047, 80 | 3,077, 368, 0 |
| With a caption | 0, 1,547, 59 | 1,334, 272, 0 |
| With both | 0, 1,750, 71 | 1,529, 292, 0 |
| With a deleted cell | 0, 705, 0 | 0, 705, 0 |

477 files that 0.4.1 read are now refused; in all but 6, an outer row has only labels and continues under two cells. `--format grid` read all 441 refused
plain grids correctly. The 1,161 example, workload and published puzzles read as before. `check` of 20,000 titled grids took 6.5 s instead of 4.0 s (one run).

## Options tried

| option | result |
| --- | --- |
| The rule alone, with a separate block for a line after a blank one | 11 silently wrong: `Book.` became a puzzle of its own, and `Zoo` below a titled grid a row. |
| A title proves the last row too | Rejected: it says nothing about a caption. Below a title, only a last line without a word is a row. |
| `o`, `0` and spaced letters count as "only letters" | 712 plain grids refused. Accepting such lines if they spell no word gave about 440. |
| Any line with `.` is a row | `MOON.` was a row in 1 or 2 files per seed. Asking about a word before a period costs 4 shuffled trays. |
| `--format grid` drops a word that is one cell too short or long | Rejected: it would drop a mistyped row for whoever always passes the option. That error names an edit instead. |

## What failed

The aim was 600 fewer lines; the directory has 500 more. The title predicates were under 300 lines, and telling text from a *mistyped* row needs about as
many, now also for notes. The rest reads the new forms. The checks for dates, tabs and quotes guard against other misreadings, and stay.

## Limits

A word that continues two labels of its neighbor is a row, by the rule, such as `HARD` above `BACD`. So is `A.I.`, which has empty cells and no word.

## A second title line

A word of the grid's width and letter case between a title and the rows was still a row, as were a year there and `V1.0` above any grid. A title now proves no row
whose letters lie outside the sequence of the other labels. With 400 generated trays each:

| files | before: right, refused, silently wrong | now |
| --- | --- | --- |
| A title and such a word or year | 0, 372, 28 | 0, 400, 0 |
| A title, and labels in alphabetical order | 359, 41, 0 | 359, 41, 0 |
| A title, and random labels | 336, 64, 0 | 327, 73, 0 |

The first attempt asked only for a letter without a neighbor in the alphabet, and still misread `STAR` and `LAST` in 3 files. These files were used for that tuning.

## Rows with a comment

0.5.0 took a line for text unless most of its *characters* resembled a row, so a comment outweighed the row before it. That vote is gone.
Two rules replace it, and both can only keep a line or name it:

1. A line that begins with a row is never text. `prose.cc` says by spelling alone whether its first field is a word: its consonants must
   form syllables, and only letters that words double can be doubled.
2. Each line that is dropped is parsed again, with each part of it as one more row. If that grid is as valid as the one without, the line is an error.
   This finds `Start: 4 1 3`, and a row that spells a word.

12,000 generated trays, lots and tile puzzles, with 112 titles, 38 comments and 8 labels that a model wrote. Two refinements followed this seed's first run, which misread 3 captions and 100 mistyped rows.

| files | 0.5.0: right, refused, silently wrong | now |
| --- | --- | --- |
| Only a grid | 947, 115, 0 | 945, 117, 0 |
| With a title, a caption or both | 3,329, 573, 3 | 3,341, 564, 0 |
| With comments on rows | 0, 2,847, 1,151 | 0, 3,997, 1 |
| With a label before the first row | 0, 584, 447 | 0, 1,031, 0 |
| With a deleted cell | 0, 1,017, 5 | 11, 1,006, 5 |
| With a deleted cell and a comment | 0, 658, 324 | 0, 931, 51 |

In the 11 files, the deleted cell was the empty tile between separators. The examples, the workloads and the collections read as before.

| option | result |
| --- | --- |
| Read the row, and ignore its comment | Rejected: it adds a syntax, and a comment such as `exit left` can change the puzzle. |
| Refuse each line whose first word is as wide as the grid | Refuses `Puzzle 7` above every 6×6 lot. |
| Any run of letters with a vowel is a word | It drops `CIBBo` and `J.EFGI`, and would refuse most rows that continue two pieces. |
| Over half a row of any cells keeps a line | 60 files newly refused, such as `HRD classic` and `my first lot`; 7 to 17 with the final rule. |
| Rule 2 in each attempt to split a pack | `check` of 5,000 grids with a title and a note took 3.3 s instead of 1.2 s. Once per grid, it takes 2.4 s. |

A row that both lacks a cell and has a comment was still dropped in about one such file of twenty. `IJK note` is now refused, because its labels ascend and continue those of the rows.
`WYZ note` is still dropped: it has the form of the title `HRD classic`. So is a row of only labels that spells a word,
continues no piece, has letters outside the sequence of the others, and has a comment without a marker.

`LOOP` above `LAAP` stays a row, and no rule can change that: the file has the bytes of a valid tray with three dominoes. Refusing each row that spells syllables
would also refuse `BAAC`, the first row of the classic Huarong Dao.
