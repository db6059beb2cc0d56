# Figures of release 0.4.1

These four workloads missed the [late conversion](bugs/late-conversion.md).

Both releases ran alternately, three times each, on an otherwise idle virtual machine with 32 vCPUs of an AMD EPYC. The figures
of 0.4.1 are from shortly before its last changes. Those of 64 and 600 machines were not measured again.

    bench/run sliding-step-2g sliding-piece-2g parking-slide-2g --nodes 1 --threads 8 --memory 8GiB --repeats 1

Nine nodes have three threads each. The pack is ten copies of `generate --board-size 6 --count 300 --min-moves 5 --max-moves 20 --seed 1`,
and its time is that of the whole `solve --force --nodes N`.

| workload | nodes | 0.4.0, seconds | 0.4.1, seconds |
| --- | ---: | --- | --- |
| `sliding-step-2g` | 1 | 6.5 (6.4–6.7) | 6.5 (6.3–7.0) |
| `sliding-step-2g` | 9 | 4.6 (4.4–4.8) | 4.9 (4.7–5.0) |
| `sliding-piece-2g` | 1 | 14.7 (14.5–15.7) | 14.2 (14.2–15.8) |
| `sliding-piece-2g` | 9 | 10.8 (10.4–10.9) | 11.9 (11.1–12.9) |
| `parking-slide-2g` | 1 | 0.81 (0.77–0.85) | 0.90 (0.87–0.91) |
| `parking-slide-2g` | 9 | 1.03 (0.95–1.04) | 1.05 (1.05–1.11) |
| 3,000 small lots | 1 | 1.52 (1.45–1.61) | 1.65 (1.54–1.65) |
| 3,000 small lots | 9 | 0.93 (0.89–1.07) | 1.03 (1.00–1.05) |

All workloads together take 9% more CPU time. On nine nodes, the checkpoints raise the network traffic of the two sliding designs 1.8 and 2.6 times.
