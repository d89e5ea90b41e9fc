# A signal from Slurm reached a moving rank twice

**Symptom.** Under `scancel --signal=USR1` during drains, ranks counted 21 of 19 signals.

**Cause.** Slurm signals every process of the step, and so also the process that is being built at the destination. The signal stayed
pending there, although the rank had already had it at the source, or the source passed it on after the commit.

**Fix.** The destination discards the signals from outside the rank's namespace before it restores the rank's own. It notes those that come
afterwards, and does not deliver them again when the source passes them on. [Later signals](warning-signal-after-arrival.md) are noted by the keeper.

**Cost.** Three more looks at each process's signal queue in the freeze.

**Test.** `control/warning-signal-in-move`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
