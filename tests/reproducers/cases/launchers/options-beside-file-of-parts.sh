# NO DRAIN: a line has options for a part beside a file of parts, or has an option twice.
# Rule: they count where they do under each launcher.
. "$CASES/rules.bash"
printf '#!/bin/sh\necho "${PMI_RANK:-$OMPI_COMM_WORLD_RANK}:$A:${PWD##*/}"\n' >show
chmod +x show
mkdir sub
printf -- '-n 1 %s/show\n' "$PWD"{,} >parts
use mpich;    line -env A 1 -wdir sub -configfile parts;                 expect 0 0:1:sub 1::case
use intel;    line -env A 1 -wdir sub -configfile parts;                 expect 0 0:1:sub 1::sub
use openmpi4; line -x A=1 --wdir sub --app parts;                        expect 0 0::case 1::case
use openmpi4; line -n 1 -n 2 -x A=1 -x A=2 ./show;                       expect 0 0:2:case 1:2:case
use openmpi5; line -x A=1 --wdir sub --app parts;                        expect 0 0:1:sub 1:1:case
use openmpi5; line -n 1 -n 2 -x A=1 -x A=2 --wdir sub --wdir . "$PWD/show"; expect 0 0:1:sub
ok
