# Linking, lint and the cost of CI

Times are from a shared 32-core machine with a load average of 10 to 110, one run each. They rank the
stages and overstate their cost on an idle machine.

## A binary that can be copied

`cluster up --hosts` copies the program to machines that have none of its libraries. Debian ships
archives of OpenSSL, SQLite and Protocol Buffers, and fmt, spdlog and toml++ have header-only modes. The
release preset uses those; other builds link shared libraries, which compiles faster. Highway's dispatch
code and ISA-L have neither.

| option for those two | outcome |
| --- | --- |
| Build them from Debian's source packages | Not built: it needs `deb-src` entries on each user's machine. |
| Reimplement CPU detection and CRC32C | Not built: it replaces tested library code. |
| A `$ORIGIN` run path | Not built: a binary in `/tmp` would load libraries from a world-writable directory. |
| The launcher copies them and sets `LD_LIBRARY_PATH` | Chosen. The two files have 39 KB and 331 KB. |

libcsv has an archive and was first linked statically. Its license, the LGPL, would then require the package to ship
object files for relinking. It is now a third shared library that the launcher copies.

## Compiling fmt and spdlog once

In a fresh root file system, building the program took 1,250 s of CPU at af1c36a, and even small files
that only log took over 10 s: header-only mode compiles both libraries again in every file.

| file, `-O3`, both ways at the same time | header-only | compiled once |
| --- | --- | --- |
| `cluster/replica.cc` | 20.6 s | 10.8 s |
| `cli/job_table.cc` | 11.8 s | 7.8 s |
| `puzzle/resolver.cc` | 10.3 s | 6.1 s |
| `engine/layout.cc`, which uses neither | 4.1 s | 4.4 s |

Linking Debian's shared libraries would gain the same with less code, but adds two files that a copied
binary needs. The release preset now compiles them in `cmake/static_libraries/`. `-fdelayed-template-parsing`
was tried for clang-tidy and gained 3 to 10% on two files, too little to skip the bodies of templates.

## clang-tidy

It costs about 10 s per file, and no check dominates: the slowest takes about 1 s. Checks removed after
a run on the code:

- `modernize-loop-convert` asked for a range-based loop over a worklist that grows inside the loop.
  Following it would have invalidated the iterators.
- `performance-inefficient-vector-operation`, `performance-inefficient-string-concatenation`,
  `bugprone-suspicious-missing-comma`, `bugprone-suspicious-stringview-data-usage` and
  `cppcoreguidelines-virtual-class-destructor` produced seven findings together, judged to be noise.
- `bugprone-standalone-empty`, `bugprone-stringview-nullptr` and `modernize-use-using` took about 2 s of
  a 16 to 19 s file together, and found nothing.

## Biome

The page's JavaScript and CSS had neither a formatter nor a linter. Commit 4dc55ab added Biome 2.4.10, which is both, to `scripts/lint`.
Debian 12 lacks it, so it comes from conda-forge like ruff. It has the recommended rules and 100 columns, warnings are errors, and its assists are off.
The first run changed 13 files. Apart from formatting, it removed an initialization to `undefined` and a value returned from a `forEach` callback, neither
of them a bug. The commit records no comparison with other tools, and no time.

## CI

With about 205 source files:

| stage | build, job-minutes | tests, job-minutes |
| --- | --- | --- |
| release | about 30 | 3, without the page test |
| ASan and UBSan | 31 | 5 |
| TSan | 25 | 16 |

The source is compiled up to six times, so compilation dominates. Three changes remove repeats: the
clone test takes its object files from ccache (8 s instead of a 24 CPU-minute build), a fuzzer links only
the modules that it includes, and the sanitizer presets build only the test executables. The last two
were not timed separately.

At af1c36a the whole CI took 8,300 s of CPU with an empty compiler cache: 2,440 for the tests, 2,310 for
the lint, 2,170 for ASan, 800 for TSan and 570 for the fuzzers. The next 10,000 lines would have taken it past
70 minutes on two cores, so two more cuts followed the change to fmt and spdlog. Six clang-tidy checks of about
0.3 s per file each were removed. The sanitizer presets compile the modules whose tests compute little with
`-O0`, which took one file from 13.0 to 6.0 s. Neither cut was timed by itself on the whole tree.

### Unity builds

At d1fbc6a the whole CI took 9,660 s of CPU, or 80 minutes on two cores, with a limit of 90. clang-tidy spent about
5 s of a typical file's 7 on matching its checks against the system headers, and the compilers parse those
again for every file too. All figures are seconds of CPU, from one run each at a load average of 15 to 40.

| stage | d1fbc6a | after | change |
| --- | ---: | ---: | --- |
| `lint` | 2,430 | 1,130 | One translation unit per module |
| `asan` | 2,960 | 2,180 | The same; measured before the next row's change |
| `board_generator.cc` under `asan`, AVX2 and the fallback target | 165 | 63 | No pointer checks of UndefinedBehaviorSanitizer in vector code |
| `tsan` | 950 | 480 | Unity build, and only Highway's static target |
| `fuzz` | 960 | 360 | Unity build, no pointer checks, and only the static target in the move generators |

The price is that file-local names must be distinct within a module, which took 14 renames, and that
`misc-unused-using-decls` and `misc-unused-alias-decls` no longer apply. The release build keeps one translation unit
per file, so it still finds a missing include, and its inlining is unchanged.

The whole CI then took 4,540 s at 57d5a92, and 6,070 s at 2e2d457 on a busier machine: 38 and 51 minutes on two cores.
No run was on a machine with two cores.

Three options gained too little: `-fdelayed-template-parsing` for clang-tidy (from 21% less to 23% more on four
files), and for `board_generator.cc` `-fsanitize-trap` (18%) and no use-after-scope checks (2%).

### All checks on 32 cores

With 32 cores for CI, the cuts above were undone: clang-tidy checks each file by itself with every check that was
dropped for time, ThreadSanitizer runs all suites and vector targets, and the vector code has its pointer checks.
The sanitizers keep their unity builds. The figures are from one run each, at a load average of 20 to 80.

| stage | CPU minutes | found |
| --- | ---: | --- |
| `lint`, now with the static analyzer | 92 | One unclear loop condition; every report of the analyzer that was read was false |
| `asan`, tests only | 27 | Nothing |
| `tsan`, build and tests | 19 and 42 | Nothing |
| `bugs` | 15 | Three bugs that random seeds miss, which now name a unit test |

With its default limit of 225,000 nodes per function, the analyzer took `tcp_network_test.cc` to 163 s, so the limit is
20,000. Three of its checks are off, because they misread `std::function`, bitmask enums and Asio's locks.

Planting a bug used to rebuild a copy of the tree, one bug after another. It now compiles the changed file and links it
ahead of the libraries of `build/`. A failing seed counts only if it passes without the bug: in the first run, three bugs
"failed" at a seed that a real fault of `max_positions` broke.

### One scheduler, and idle priority for the rest

CI took 34 to 42 minutes on 32 cores, and tests with real timeouts failed three of five submissions. No log of those
runs was kept, so each part was measured by itself: on 8 cores for tests, once each, at a load average of 20 to 45.

| part | CPU minutes | reserved core minutes |
| --- | ---: | ---: |
| Release build, GoogleTests | 60, 7 | |
| Command line, HTTP, both browsers, Spin and 1,000 seeds | 22 | 63 |
| Fault scenarios on up to 5 nodes, record scenarios and known bugs | 21 | 66 |
| 50 large scenarios, from a sample: a minute on 4 cores each | about 160 | about 210 |
| Builds for `asan`, `tsan` and `fuzz` | 37, 19, 13 | |
| Tests of `asan`; of `tsan`, estimated from its earlier ratio to `asan` | 39, about 60 | |
| `lint` | 44 | |
| `bugs` | 14 | |

The sum is about 16 minutes of 32 cores, so the time went into serial phases: 35 tests behind the port lock, 14 more for
Firefox, the clone test alone, five large scenarios at a time, and `wipes` after everything else. The failures had the
opposite cause: four pipelines each sized themselves for half of the machine.

One CTest run now has all release tests, and its `PROCESSOR_AFFINITY` gives each its own cores. These tests use only a third
to three quarters of what they reserve, so everything that has no real timeout runs on the same cores under `SCHED_IDLE`.

| option | outcome |
| --- | --- |
| Separate cores for builds and lint | Not built: the reservations and the other work sum to about 630 of the 640 core minutes, before any tail. |
| `nice` for the other work, as before | At 10 it keeps a tenth of a busy core, and the kernel does not treat that core as idle when a test's thread wakes. |
| CTest's resource groups | Not built: they need a launcher and a generated file, and fail a test that asks for more cores than exist. |
| Affinity in every run | CTest limits a reservation to `--parallel`, so a plain `ctest -R NAME` would put five nodes on one core. Only CI turns it on. |
| Fuzzers at idle priority | Their 20 s are wall time, so they would execute fewer inputs. They wait for the release tests, as do the sanitized tests with real timeouts, which take 7 and 10 s. |
| Shards for the Spin models | Not needed: the longest takes 45 s. The seeds take 18 s on 8 processes. |
| Precompiled headers or a unity build for the release preset | Not built: the whole build is two minutes of 32 cores. |

`wipe-periodically`, which had the machine to itself for up to 20 minutes, took 48 s on 8 cores beside builds. It reserves 10.

One page test failed once under the new schedule: the summary of an analysis never appeared. Probably the preview moved
the checkbox during the click, as in `page_phone` earlier; that was not reproduced. The test now waits for the preview.

### The lint

| file, seconds of CPU | parsing | with the analyzer | all checks, clang-tidy 19 | all checks, clang-tidy 22 |
| --- | ---: | ---: | ---: | ---: |
| `anti_entropy.cc` | 2.2 | 3.7 | 13.3 | 3.9 |
| `replay_plan.cc` | 2.7 | 3.4 | 13.4 | 4.1 |
| `store_operations.cc` | 2.7 | 4.0 | 16.4 | 4.0 |
| `tcp_network_test.cc` | 4.1 | 13.7 | 34.6 | 13.3 |

The fourth column includes the overhead of `--enable-check-profile`. The static analyzer was the first suspect, but most of
the time went into matching about 100 checks against the system headers, with no check dominant. clang-tidy 22 does not
traverse those headers: the tree takes 44 CPU minutes instead of 92. It keeps every check and adds over 20, of which three are off:
they report fixed seeds, the SAX interface of nlohmann/json and Asio's flags. A plugin that restricts the traversal of
version 19 was not built.

A pass is cached under a hash of the text of every included file, which `clang-scan-deps` lists for the whole tree in 12 s of CPU.
Hashing the preprocessor's output instead would run it once per file, and would miss comments and unused macros.

## A fresh root file system

Both README commands ran in a `debootstrap --variant=minbase` tree as a user with sudo. The page test
failed there at first: Selenium reaches ChromeDriver through the name `localhost`, and the tree has no
`/etc/hosts`. The first guess, Chromium's sandbox, was wrong. The test now connects by address.

At af1c36a a later test, which dials a peer named `localhost`, failed there for the same reason. That one
was a fault of the product: a listener took the name for 127.0.0.1 and served plain HTTP, while peers and
clients asked the resolver. All three now replace the name themselves.

## How CI shares the cores

With at least 8 cores, `test` confines each Python test to as many cores of its own as its `PROCESSORS`
property declares. The other stages run beside it at idle priority. Their fuzzers, and their tests with
the label `gtest_real_time`, wait until `test` has ended. With fewer cores, the stages run in order.
