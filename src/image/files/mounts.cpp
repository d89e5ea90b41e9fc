#include "image/files/mounts.h"

#include <unistd.h>

#include <algorithm>
#include <filesystem>

#include "image/files/notes.h"
#include "image/path_text.h"
#include "image/proc.h"

namespace ferry::image {
namespace {

constexpr auto network_types = std::to_array<std::string_view>({"9p",
                                                                "afs",
                                                                "beegfs",
                                                                "ceph",
                                                                "cifs",
                                                                "gfs2",
                                                                "gpfs",
                                                                "lustre",
                                                                "nfs",
                                                                "nfs4",
                                                                "ocfs2",
                                                                "panfs",
                                                                "pvfs2",
                                                                "smb3",
                                                                "wekafs",
                                                                "virtiofs",
                                                                "fuse.glusterfs",
                                                                "fuse.daos",
                                                                "fuse.ceph-fuse",
                                                                "fuse.gcsfuse",
                                                                "fuse.juicefs",
                                                                "fuse.quobyte",
                                                                "fuse.rclone",
                                                                "fuse.s3fs",
                                                                "fuse.sshfs"});

// As in is_local_file_system().
constexpr std::array<std::string_view, 14> local_types = {
    "bcachefs", "btrfs", "erofs",  "ext2",     "ext3",  "ext4", "f2fs",
    "overlay",  "ramfs", "rootfs", "squashfs", "tmpfs", "xfs",  "zfs"};

// The kernel writes spaces and backslashes as a backslash and three octal digits.
std::string unescape(std::string_view text) {
  std::string plain;
  for (std::size_t at = 0; at < text.size(); at += text[at] == '\\' ? 4 : 1) {
    plain +=
        text[at] == '\\' ? static_cast<char>(leading_number(text.substr(at + 1, 3), 8)) : text[at];
  }
  return plain;
}

bool is_network(const Mount& mount) {
  return std::ranges::count(network_types, mount.type) > 0;
}

bool is_made_by_keeper(const Mount& mount) {
  return mount.point == "/proc" ||
         is_within(mount.point, std::filesystem::path(scratch_mount).parent_path().native());
}

// A mount follows when a directory above it is renamed.
bool has_followed_rename(const Mount& mount, const Mounts& before, const Mounts& now) {
  return std::ranges::any_of(before, [&](const Mount& old) {
    return old.device == mount.device && old.root == mount.root &&
           last_name_of(old.point) == last_name_of(mount.point) &&
           std::ranges::count(now, old) < std::ranges::count(before, old);
  });
}

// The automounter, or a server that exports several file systems, may mount the point at its first
// use.
bool is_mounted(const std::string& point, const Mounts& mounts) {
  return std::ranges::any_of(mounts, [&](const Mount& mount) {
    if (mount.point == point) return true;
    return mount.point != "/" && is_within(point, mount.point) &&
           (mount.type == "autofs" || is_network(mount));
  });
}

// Only on an NFS server can a plain directory hold the same files. Elsewhere its entries are strays
// below a bare mount point.
bool is_available(const Mount& needed, const Mounts& mounts) {
  std::error_code missing;
  if (is_mounted(needed.point, mounts) ||
      is_mounted(std::filesystem::canonical(needed.point, missing), mounts))
    return true;
  return needed.type.starts_with("nfs") && std::ranges::count(mounts, "nfsd", &Mount::type) > 0 &&
         !std::filesystem::is_empty(needed.point, missing) && !missing;
}

}  // namespace

// "36 35 98:0 /ROOT /POINT OPTIONS [TAG...] - TYPE SOURCE OPTIONS"
Mounts parse_mounts(std::string_view mountinfo) {
  Mounts mounts;
  for (const std::string_view line : lines_of(mountinfo)) {
    const auto words = words_of(line);
    const auto dash = std::ranges::find(words, "-");
    if (dash - words.begin() < 6 || words.end() - dash < 2) continue;
    // The kernel adds that mark when what is mounted loses its name.
    const std::string_view root = words[3].substr(0, words[3].rfind("//deleted"));
    // An overlay without an upper layer, as a container's root, can be mounted "rw" all the same.
    const bool is_image = dash[1] == "overlay" && words.back().starts_with("ro,");
    mounts.push_back({unescape(words[4]), std::string(dash[1]), std::string(words[2]),
                      unescape(root), words[5].starts_with("rw") && !is_image});
  }
  return mounts;
}

Result<Mounts> read_mounts(int pid) {
  return parse_mounts(FERRY_TRY(read_proc(pid, "mountinfo")));
}

Result<> check_no_own_mounts(int pid, const Mounts& first_mounts, const AcceptedLosses& accepted) {
  if (geteuid() != 0) return {};  // other users would need their own namespace, which is a property
  const Mounts seen = FERRY_TRY(read_mounts(pid));
  const Mounts hosts = FERRY_TRY(read_mounts(getpid()));
  for (const Mount& mount : seen) {
    if (is_made_by_keeper(mount) || std::ranges::count(hosts, mount) > 0 ||
        std::ranges::count(first_mounts, mount) > 0 ||
        has_followed_rename(mount, first_mounts, seen))
      continue;
    FERRY_TRY(
        accepted.check(Loss::mounts, "it has mounted {}, which a move cannot keep", mount.point));
  }
  return {};
}

const Mount* mount_at(const std::string& path, const Mounts& mounts) {
  const Mount* nearest = nullptr;
  for (const Mount& mount : mounts) {
    if (is_within(path, mount.point) &&
        (nearest == nullptr || mount.point.size() >= nearest->point.size()))
      nearest = &mount;
  }
  return nearest;
}

std::string_view type_at(const std::string& path, const Mounts& mounts) {
  const Mount* const mount = mount_at(path, mounts);
  return mount != nullptr ? mount->type : std::string_view();
}

bool is_fuse(const Mount& mount) {
  const std::string_view kind = std::string_view(mount.type).substr(0, mount.type.find('.'));
  return kind == "fuse" || kind == "fuseblk" || kind == "virtiofs";
}

bool is_on_local_disk(const std::string& path, const Mounts& mounts) {
  return std::ranges::count(local_types, type_at(path, mounts)) > 0;
}

Mounts network_mounts(Mounts mounts) {
  std::erase_if(mounts, std::not_fn(is_network));
  std::erase_if(mounts, is_made_by_keeper);
  return mounts;
}

// To open an automounter's point would mount it.
Result<WritableMounts> writable_mounts() {
  WritableMounts writable;
  const Mounts mounts = FERRY_TRY(read_mounts(getpid()));
  for (const Mount& mount : mounts) {
    if (!mount.is_writable || mount.type == "autofs" ||
        is_within_any(mount.point, std::array{"/proc", "/sys"}))
      continue;
    auto& others = is_fuse(mount) ? writable.fuse : writable.others;
    (std::ranges::count(local_types, mount.type) > 0 ? writable.local : others).insert(mount.point);
  }
  return writable;
}

Result<> check_mounted(const Mounts& needed, const Mounts& mounts, const AcceptedLosses& accepted) {
  for (const Mount& mount : needed) {
    if (is_available(mount, mounts)) continue;
    FERRY_TRY(accepted.check(Loss::mounts,
                             "its node has {} mounted ({}), and the destination has not; mount it "
                             "there",
                             mount.point, mount.type));
  }
  return {};
}

}  // namespace ferry::image
