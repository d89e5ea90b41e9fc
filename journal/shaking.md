# Shaking tests apart from the gate

## The problem

Four of six submissions failed `make test`, each through another rare failure. Of [35 traced causes](racy-tests.md), 14 were faults of ferry, so a calmer gate only hides them.
The failing test was nearly always a new one. A whole run takes over half an hour and gives each test one try, so it is a poor way to find such a failure.

## Options

| Option | Verdict |
|---|---|
| Repeat the whole run | To show that 19 runs in 20 pass takes 59 clean runs |
| Repeat a test on a quiet machine | One test that had failed twice then passed 138 runs |
| **Four copies of a test on two CPUs** | Chosen. Three rare failures had shown in 7 of 12, 6 of 20 and 2 of 16 such runs |
| **Seeded delays at the hold points** | Chosen too. They give the orders of a starved agent without its load, and the same seed gives the same delays |

A quarter of the visits to a hold point wait, for up to 100 ms. The delay follows from the seed, the point's name and the number of the visit in that process, so it does not depend on other points.
The scheduler's part of a run cannot be repeated. Agents that ssh starts do not get the seed.

Cases that are listed as open bugs count as ordinary ones here, so that a fix can be shaken before the list changes.
