# Copies this pod's files from /etc/rookfl-role to /etc/rookfl. With `watch`, it keeps them current.
set -eu
trap exit TERM
cd /etc/rookfl

# Like the kubelet, replace a symbolic link, so that the node never sees half of an update.
copy_directory() {
  source=$(readlink -f "/etc/rookfl-role/$1")
  if diff -rq "$source" "$1/" > /dev/null 2>&1; then return; fi
  target=$(mktemp -d ".$1.XXXXXX")
  # The kubelet deletes the previous source after an update.
  if cp -RL "$source/." "$target" && [ "$source" = "$(readlink -f "/etc/rookfl-role/$1")" ]; then
    ln -sfn "$target" .link
    mv -T .link "$1"
  fi
  for directory in ".$1".*; do
    [ "$directory" = "$(readlink "$1")" ] || rm -rf "$directory"
  done
  [ -d "$1" ]
}

while true; do
  copy_directory "$POD_NAME"
  if [ -e /etc/rookfl-role/public ]; then copy_directory public; fi
  [ "$1" = watch ] || break
  sleep 1
done
