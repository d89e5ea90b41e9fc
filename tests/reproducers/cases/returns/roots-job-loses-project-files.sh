# A job of root's works in a user's project on the node's own disk, which is no home directory. The project has a folder .docker and a file .npmrc. The job packs the project at its end.
# Rule (local-files.md): MUST NOT HARM. All in the working directory travels. In a control run there is no drain.
AS_USER=0
. "$CASES/site.bash"
make_site 2
on $N0 "mkdir -p run/.docker; echo recipe >run/.docker/Dockerfile; echo option >run/.npmrc; echo text >run/main.c; chown -R 1000:1000 run"
start_job -n 1 --spares 1
rank 0 :
control || must_drain $N0
rank 0 "tar cf ../packed.tar .; tar tf ../packed.tar | grep -vc /$"
end_job
check_job 3
ok
