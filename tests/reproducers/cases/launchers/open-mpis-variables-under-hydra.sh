# NO DRAIN: Open MPI's variables for mapping and labels are set, and the launcher is MPICH's.
# Rule: they have no effect.
. "$CASES/rules.bash"
use mpich
OMPI_MCA_orte_tag_output=1 OMPI_MCA_rmaps_base_mapping_policy=seq line -n 2 echo plain
expect 0 plain plain
ok
