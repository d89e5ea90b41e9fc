# As renamed-result-under-first-nodes-mount, but the rank removes its first file, and writes its result in another directory.
WRITE='mkdir work out && echo draft >work/draft && rm -r work && echo "day 18" >out/result' result=/scratch/users/me/out/result
. "$CASES/renamed-result-under-first-nodes-mount.sh"
