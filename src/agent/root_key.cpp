#include "agent/root_key.h"

#include <algorithm>
#include <filesystem>

#include "agent/contact.h"
#include "agent/default_home.h"
#include "base/fd.h"
#include "base/text.h"
#include "image/files/mounts.h"

namespace ferry::agent {
namespace {

// A FUSE server may fetch its files from anywhere. These encrypt, or stay within the machine.
constexpr auto private_types = std::to_array<std::string_view>(
    {"fuseblk", "virtiofs", "fuse.sshfs", "fuse.gocryptfs", "fuse.encfs", "fuse.fuse-overlayfs",
     "fuse.squashfuse", "fuse.squashfuse_ll"});

// Likewise, for NFS, SMB, Ceph and 9P.
constexpr auto private_options =
    std::to_array<std::string_view>({"sec=krb5p", "xprtsec=tls", "xprtsec=mtls", "seal",
                                     "ms_mode=secure", "trans=virtio", "trans=fd"});

bool has_private_option(const image::Mount& mount, std::string_view mountinfo) {
  return std::ranges::any_of(split(mountinfo, "\n"), [&](std::string_view line) {
    const auto options = split(line.substr(line.rfind(' ') + 1), ",");
    return std::ranges::find_first_of(options, private_options) != options.end() &&
           image::parse_mounts(line) == image::Mounts{mount};
  });
}

}  // namespace

Result<> check_is_read_in_private(const std::string& path, std::string_view mountinfo) {
  const image::Mounts mounts = image::parse_mounts(mountinfo);
  const image::Mount* mount = image::mount_at(path, mounts);
  if (mount == nullptr || (!image::is_fuse(*mount) && image::network_mounts({*mount}).empty()) ||
      std::ranges::count(private_types, mount->type) > 0 || has_private_option(*mount, mountinfo))
    return {};
  return fail(
      "key file {0} is on {1} ({2}), which may show it to the network; put a new key on each "
      "host's own disk and give --key, or if that traffic is encrypted, give --key <(cat {0})",
      path, mount->point, mount->type);
}

Result<net::Key> read_root_key(const std::string& path) {
  // The key is only read, so a read-only home needs no stand-in.
  const char* const named = std::getenv("FERRY_HOME");
  const std::string home = named != nullptr && *named != '\0' ? ferry_home() : usual_ferry_home();
  const std::string chosen = path.empty() ? home + "/key" : path;
  std::error_code no_file;  // a pipe is none
  const std::string file = std::filesystem::canonical(chosen, no_file);
  if (!no_file) {
    const std::string mountinfo = FERRY_TRY(read_file("/proc/self/mountinfo"));
    FERRY_TRY(check_is_read_in_private(file, mountinfo));
  }
  auto key = net::Key::load(chosen);
  if (key || key.error().error_number != ENOENT) return key;
  return fail(
      "there is no key file {0}; make one with (umask 077; openssl rand -hex 32 > {0}) and "
      "copy it to every node's own disk",
      chosen);
}

}  // namespace ferry::agent
