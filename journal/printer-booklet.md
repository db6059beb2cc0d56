# A booklet for the printer

## Problem

A model that acted as a publisher's designer got 14 "Master" cards out of 24, because tiers had fixed thresholds of 10 moves.
Solutions filled 30 of 40 pages. Cards had no fixed size, bleed or back, and `allowed` masks were not drawn.

## Decisions

**Tiers by rank.** Equal parts of the range from the least to the most moves were considered and not built: one outlier puts every
other card into the first tier. Ranks give equal shares, and ties share their mean rank. A pack with one move count gets no tier.

**Physical pieces.** A puzzle does not say which piece of the box a label is. ThinkFun's labels name pieces, but `generate` assigns
labels in reading order, so `B` is a car on one card and a truck on the next. A color per label would need more pieces than a box has.
The pack therefore decides: labels count if each has one shape throughout, and otherwise the ordinal within a shape does.

**Masks on their own boards.** Marks inside the start's cells would be under the pieces, which leave 2 of 20 units at a cell's edge.
A board per distinct mask shrinks the start, but stays legible with any number of masks.

**Groups.** A group has one outline and one arrow from its front. An arrow per member was not built: in a pushed row, each
head would cover the next piece's label.

**Sheets.** A crop mark margin of 7 mm fits six cards of 63 × 88 mm with 3 mm of bleed on A4; one of 10 mm would fit four.

## What looking at the pages found

60 lots on A4 and 24 trays on Letter were converted to images. A cream piece looked like an empty cell, titles read
"55. Card 55", and a back with a solution did not explain its notation. The Huarong Dao format has separate labels for
horizontal and vertical dominoes, so a box of five got more than five colors; its labels now never count as pieces. With text, the solutions of the 60 lots take 4 pages.

## Case folding

The search by name ignored case only in ASCII. ICU's `CaseMap::utf8Fold` does not link statically without the 31 MB of `libicudata`.
`u_foldCase` does, and a test program with it has 0.2 MB. It folds one code point to one, so `ß` does not match `SS`.
