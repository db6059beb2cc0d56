# One drawing for SVG and PDF

## Problem

The solution sheet was up to 1,300 px wide, and browsers print about 700 px of an SVG on A4: every seventh move
of Huarong Dao was cut off. Its `<defs>` had fixed IDs, so the second of two inlined images used the first one's
shapes. There was no multi-page output.

## The PDF library

The binary is copied to every node and starts for each local solve, so its shared libraries matter. Debian 12 has
no archive of libharu. The table has the median of 200 interleaved runs of `neroli --version` with each library
in `LD_PRELOAD`, on a loaded machine and including the spawn from Python.

| library | further shared libraries | start | text |
| --- | ---: | ---: | --- |
| none | | 10.6 ms | |
| libharu 2.3 | 2 | 11.4 ms | one TrueType font, no shaping |
| cairo 1.16 | 18, with X11 | 13.6 ms | one font through fontconfig, no shaping |
| Pango with cairo | 35 | 17.9 ms | font fallback and shaping |

Only libharu was implemented. It is loaded with `dlopen` when a booklet is written, so other commands pay nothing
and nodes need no new file. The cost is that a Chinese name needs `--font`, and Arabic is not shaped.

libharu 2.3 writes `cidrange` operators into the ToUnicode map of a UTF-8 font. The pages looked right, but
Poppler warned that the map is invalid. `pdf_canvas.cc` replaces that stream.

| booklet, solving included, one run each | pages | size | time |
| --- | ---: | ---: | ---: |
| 40 lots of 6 × 6 (three lots, repeated) | 27 | 0.2 MB | 0.22 s |
| 660 lots | 440 | 2.0 MB | 2.9 s |

## SVG without IDs

Boards are drawn through `Canvas`: polylines, text and a transform. That leaves no IDs to collide, but repeats
each shape. IDs derived from a hash of the content would have kept the sheets small, at the price of a second
drawing path for PDF; they were not tried.

| solution sheet | with `<use>` | without |
| --- | ---: | ---: |
| Huarong Dao | 164 kB, 22 ms | 254 kB, 24 ms |
| `parking-deep` | 16 MB, 0.32 s | 31 MB, 0.75 s |

An SVG cannot place page breaks, so a sheet shrinks to one page down to cells of 10 px. Labels at the centers of
pieces were crossed by the goal's outline, and went back to the first cell.
