#include "image/disk_identity.h"

#include <fcntl.h>
#include <link.h>
#include <poll.h>
#include <sys/stat.h>
#include <unistd.h>
#include <xxhash.h>

#include <algorithm>
#include <mutex>
#include <span>

#include "image/files/mounts.h"
#include "image/proc.h"

namespace ferry::image {
namespace {

// Stand-in nodes with a network or terminals of their own differ in these, which store no files.
constexpr std::array<std::string_view, 10> kernel_types = {
    "autofs", "binfmt_misc", "bpf",  "cgroup", "cgroup2",
    "devpts", "mqueue",      "nsfs", "proc",   "sysfs"};

std::uint64_t digest(std::string_view text) {
  return XXH3_64bits(text.data(), text.size());
}

// A copy of a namespace may list its mounts in another order.
std::uint64_t digest(Mounts mounts) {
  std::erase_if(mounts, [](const Mount& mount) {
    return std::ranges::count(kernel_types, mount.type) > 0 || mount.point.starts_with("/sys/") ||
           mount.point.starts_with("/proc/");
  });
  std::ranges::stable_sort(mounts, {}, &Mount::point);
  std::string text;
  for (const Mount& mount : mounts)
    text += fmt::format("{0}{3}{1}{3}{2}{3}", mount.point, mount.device, mount.root, '\0');
  return digest(text);
}

Result<std::uint64_t> digest_namespace() {
  struct stat root{};
  if (stat("/", &root) != 0) return fail("cannot look at /");
  const std::string name = FERRY_TRY(read_link(proc_path(getpid(), "ns/mnt")));
  return digest(fmt::format("{} {} {}", name, root.st_dev, root.st_ino));
}

// The notes hold the build ids, and the vDSO's stands for the kernel. They are read from memory,
// since the event loop may touch no file.
std::uint64_t digest_software() {
  std::string notes;
  const auto add_notes = [](dl_phdr_info* file, std::size_t, void* all) {
    for (const Elf64_Phdr& segment : std::span(file->dlpi_phdr, file->dlpi_phnum)) {
      const auto* const start = reinterpret_cast<const char*>(file->dlpi_addr + segment.p_vaddr);
      if (segment.p_type == PT_NOTE)
        static_cast<std::string*>(all)->append(start, segment.p_filesz);
    }
    return 0;
  };
  dl_iterate_phdr(add_notes, &notes);
  return digest(notes);
}

// Taken before main(), since agents differ in the modules that they load later.
const std::uint64_t software = digest_software();

}  // namespace

DiskIdentity own_disk_identity() {
  static const Result<std::uint64_t> mount_namespace = digest_namespace();
  static const Fd changes(open("/proc/self/mountinfo", O_RDONLY | O_CLOEXEC));
  static std::mutex mutex;
  static DiskIdentity identity;
  const std::lock_guard lock(mutex);
  pollfd change{changes.get(), POLLPRI};
  if (poll(&change, 1, 0) == 0 && identity.is_known()) return identity;
  const Result<Mounts> mounts = read_mounts(getpid());
  if (!mounts || !mount_namespace || boot_id().empty()) return identity = {};
  return identity = {digest(boot_id()), *mount_namespace, digest(*mounts), software};
}

}  // namespace ferry::image
