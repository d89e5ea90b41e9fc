# NO DRAIN. Rank 0 is stopped for three seconds in the middle of a line, while rank 1 prints one.
# Rule: both lines are whole. In a control run rank 0 is not stopped.
cat >rank <<'END'
if [ $FERRY_RANK = 1 ]; then sleep 2.5; echo other; exit; fi
printf 'first half, '
if [ $1 = stop ]; then (sleep 3; while kill -CONT $$; do sleep 0.1; done) 2>/dev/null & kill -STOP $$; fi
echo second half
END
"$FERRY" run --local 1 --bind-to none -n 2 sh rank "$(control && echo run || echo stop)" >"$OUT" 2>"$ERR"
JOB_STATUS=$?
must_be_right "first half, second half" other
