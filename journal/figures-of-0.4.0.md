# Figures of 0.4.0

The two tables of the fourth release that 0.5.0's replace in [its manual](figures-of-0.5.0.md), which has the fleets, the method and the machines. Both are from `a313cb3`, with a new seed for each run.

## 8,000 simulated nodes

| | 0.4.0 | 0.3.0 | Floor |
| --- | --- | --- | --- |
| Resume: a node's pods, p99, s | 1.62 (1.47–1.70) | 1.70 (1.66–1.84) | 0.25 |
| Resume: a whole node, p99, s | 1.63 (1.47–1.72) | 1.74 (1.69–1.87) | 0.25 |
| Resume: controllers, s | 1.76 (1.72–1.87) | 1.84 (1.75–1.91) | up to 0.25 |
| Resume: the three caches' CPU, core-seconds | 35.6 (35.4–35.9) | 51.0 (49.2–55.1) | |
| Relist: a node's pods, p99, s | 2.26 (2.24–2.80) | 2.79 (2.74–2.90) | |
| Relist: the slowest shared collection, p99, s | 6.94 (6.76–7.35) | 8.59 (8.54–9.04) | |
| Relist: controllers, s | 9.07 (8.74–9.16) | 13.3 (12.7–14.1) | |
| Relist: the three caches' CPU, core-seconds | 122 (118–123) | 193 (187–209) | |
| Write p99 during the resume, ms | 37.9 (31.4–43.5) | 46.2 (43.6–47.0) | |
| Write p99 during the relist, ms | 62.1 (59.7–74.2) | 57.5 (56.7–63.7) | |
| No fault: write to event for pods, p99, ms | 11.5 (11.1–11.6) | 15.0 (13.7–20.7) | |
| No fault: the same for endpoint slices, ms | 69.6 (68.7–69.6) | 70.3 (70.2–74.2) | |
| No fault: the three caches' CPU, cores | 6.69 (6.66–6.82) | 9.33 (8.64–9.34) | |
| A cache's peak memory in the relist, GB | 2.51 (2.50–2.60) | 3.12 (3.10–3.12) | |

Writes during the relist were slower than on 0.3.0.

## 8,000 simulated agents

| | 0.4.0 | 0.3.0 | Floor |
| --- | --- | --- | --- |
| Resume: agents' p99, s | 0.25 (0.25–0.25) | 0.28 (0.27–0.28) | 0.25 |
| Resume: controllers, s | 0.37 (0.33–0.41) | 0.46 (0.39–0.53) | up to 0.25 |
| Resume: the three caches' CPU, core-seconds | 10.6 (10.2–11.1) | 20.4 (20.3–21.1) | |
| Relist: agents' p99, s | 0.62 (0.59–0.63) | 0.77 (0.77–0.80) | |
| Relist: controllers, s | 3.48 (3.44–3.97) | 4.43 (4.10–4.50) | |
| Write p99 during the resume, ms | 11.6 (9.5–12.6) | 18.3 (17.2–20.0) | |
| Write p99 during the relist, ms | 16.9 (16.0–18.4) | 19.5 (18.2–21.2) | |
| No fault: write to event, p99, ms | 5.7 (5.4–5.7) | 6.1 (6.0–6.3) | |
| No fault: the three caches' CPU, cores | 2.58 (2.48–2.60) | 2.40 (2.37–2.43) | |
| No fault: the three stores' CPU, cores | 3.64 (3.63–3.78) | 4.83 (4.60–4.83) | |
| No fault: a cache's peak memory, GB | 1.41 (1.36–1.43) | 1.49 (1.48–1.49) | |

With no fault the caches used about 7% more CPU than on 0.3.0.
