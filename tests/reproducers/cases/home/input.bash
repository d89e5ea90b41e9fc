# As steps.bash, with equal input on each node, and the ways in which a job may change it.
#   stage_input       makes $INPUT on all disks, after $MOUNTS has run there
#   try_each_change   the rank tries each of those ways, as a step
#   must_keep_input   fails unless those nodes have their input as it was staged
. "$CASES/steps.bash"
INPUT=${INPUT:-case/input}
cc -static -D_GNU_SOURCE -o static "$CASES/input_tool.c" && cc -D_GNU_SOURCE -o dynamic "$CASES/input_tool.c" ||
  fail "set-up: the tools do not build"
STAGING="mkdir -p $INPUT/grids; cd $INPUT; echo forcing >forcing.nc; ln forcing.nc current; echo 1 >a; echo 2 >b
  echo grid >grids/fine; ln -s grids/fine grid; mkdir -m 555 empty; head -c 6M /dev/zero >large; chmod 777 ."

list_input() { on_node "$1" env -C "$INPUT" find . -printf '%p %i %m %u %n %s %T@ %l\n' | sort; }
stage_input() {
  local node staging="${MOUNTS:-:}; ($STAGING); chown -R $OWNER . $INPUT"
  env -C disk bash -ec "$staging" || fail "set-up: cannot stage the input"
  for node in 0 1 2; do
    on_node $node bash -ec "$staging" || fail "set-up: cannot stage the input"
    STAGED[node]=$(list_input $node)
  done
}

must_keep_input() {
  local node
  for node; do
    [[ $(list_input $node) == "${STAGED[node]}" ]] ||
      fail "node $node's input has changed: $(diff <(echo "${STAGED[node]}") <(list_input $node) | grep -m2 '^[<>]')"
  done
}

try() { rank "bash -c ${1@Q}; true"; }

try_each_change() {
  local step other_user=
  [[ -n ${AS_USER:-} ]] || other_user="setpriv --reuid 65534 --regid 65534 --clear-groups"
  while read -r step; do try "$step"; done <<END
echo more >>$INPUT/a; cat $INPUT/a
cp -al $INPUT links 2>&1 | sort; ls links; rm -rf links
cp -a $INPUT copies; cat copies/grid; rm -rf copies
ln $INPUT/forcing.nc $INPUT/lock && rm $INPUT/lock
(cd $INPUT; ln forcing.nc draft && mv draft lock; ln -f forcing.nc current; rm lock current; ls)
for task in a b; do mv $INPUT/\$task $INPUT/task; cat $INPUT/task; rm $INPUT/task; done
$other_user sh -c 'touch $INPUT/x; rm $INPUT/x $INPUT/grid'
../dynamic remove $INPUT/large; head -c 6M /dev/zero >$INPUT/next; wc -c <$INPUT/next
../static remove $INPUT/grids/fine; ../static count $INPUT
ln $INPUT/forcing.nc state || cp $INPUT/forcing.nc state; echo result >state; cat $INPUT/forcing.nc; rm state
mv $INPUT/forcing.nc used; cat used; rm used
rmdir $INPUT/empty; chmod 700 $INPUT; touch $INPUT/grids
rm -rf $INPUT 2>&1 | sort; ls $INPUT
END
}
