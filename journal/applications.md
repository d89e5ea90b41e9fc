# Four applications under continuous drains

Each new refusal can stop an ordinary program from moving. `make applications` guards against that with Debian's GROMACS 2022,
OpenFOAM 1912, Quantum ESPRESSO 6.7 and NWChem 7.0. It found that [staged restart files](staged-input.md#staged-files-that-the-rank-changes) barred every move.
