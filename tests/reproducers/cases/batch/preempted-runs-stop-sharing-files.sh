# MUST NOT HARM: a model and an analysis run side by side, and share a file on each node's scratch. After a preemption the analysis reads an old version, and the job ends with 0.
# Rule: it reads the model's last output, or the job does not complete. The control run has no preemption.
# Cause: each run that moves takes a copy of the node's local files for itself.
# SECONDS: 200
. "$CASES/site.inc"
