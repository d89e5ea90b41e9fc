#include "image/software/c_library.h"

#include <fcntl.h>
#include <sys/sendfile.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <set>
#include <utility>

#include "image/file_ids/guest_memory.h"
#include "image/files/directory_tree.h"
#include "image/loader_hook/hook.h"
#include "image/path_text.h"
#include "image/proc.h"

namespace ferry::image {
namespace {

namespace fs = std::filesystem;
using namespace std::string_view_literals;

// libgcc_s is the compiler's. But the C library loads it to end a thread, and aborts if it needs a
// newer C library. Other makers' modules for name services are not here: they use only public
// functions, and must match their own host's daemon.
constexpr std::array beside_libc{
    "libBrokenLocale.so.1", "libanl.so.1",     "libc.so.6",        "libc_malloc_debug.so.0",
    "libdl.so.2",           "libgcc_s.so.1",   "libm.so.6",        "libmvec.so.1",
    "libnsl.so.1",          "libnss_db.so.2",  "libnss_dns.so.2",  "libnss_compat.so.2",
    "libnss_files.so.2",    "libpthread.so.0", "libresolv.so.2",   "libnss_hesiod.so.2",
    "librt.so.1",           "libutil.so.1",    "libthread_db.so.1"};

// Empty if the host has none.
std::vector<std::string> list_iconv_modules(int pid, const std::string& libraries) {
  const std::string directory =
      (libraries.starts_with("/lib") ? "/usr" : "") + libraries + "/gconv";
  std::vector<std::string> paths;
  std::error_code error;
  for (fs::directory_iterator entry(seen_by(pid, directory), error), end; !error && entry != end;
       entry.increment(error)) {
    if (entry->path().extension() == ".so") paths.push_back(directory / entry->path().filename());
  }
  return paths;
}

Result<> write_member(const SoftwareCopy& member, const std::string& path) {
  const Fd file = FERRY_TRY(open_file(path, O_WRONLY | O_CREAT | O_EXCL, 0555));
  for (off_t done = 0; std::cmp_less(done, member.file.size);) {
    if (sendfile(file.get(), member.contents.get(), &done, member.file.size - done) <= 0)
      return fail_errno("cannot store {}", member.file.path);
  }
  return {};
}

Result<> mark_as_replaced(const std::string& directory, const std::string& path) {
  const std::string mark = fmt::format("{}/{}{}", directory, last_name_of(path), origin_suffix);
  if (symlink(parent_of(path).c_str(), mark.c_str()) == 0) return {};
  return fail_errno("cannot store {}", path);
}

// The loader makes its own system calls, which no preloaded library sees. Each openat is
//     mov $257, %eax; ...; syscall; cmp $-4096, %rax
// and this finds the comparisons.
std::vector<std::size_t> find_ends_of_opens(std::string_view code) {
  constexpr auto number = "\xb8\x01\x01\0\0"sv;
  constexpr auto call = "\x0f\x05"sv;
  constexpr auto comparison = "\x48\x3d\0\xf0\xff\xff"sv;
  constexpr std::size_t distance_max = 32;
  std::vector<std::size_t> offsets;
  for (auto at = code.find(number); at != code.npos; at = code.find(number, at + 1)) {
    const std::size_t distance = code.substr(at, distance_max).find(call);
    if (distance == code.npos) continue;
    const std::size_t end = at + distance + call.size();
    if (code.substr(end).starts_with(comparison)) offsets.push_back(end);
  }
  return offsets;
}

// One instruction takes the place of one, so it does not matter where a thread has stopped.
Result<> replace_by_call(const RemoteMemory& memory, Address comparison, Address function) {
  struct [[gnu::packed]] Call {
    std::uint8_t ignored_prefix = 0x67;
    std::uint8_t opcode = 0xe8;
    std::int32_t distance = 0;
  };
  const auto distance = static_cast<std::int64_t>(function - (comparison + sizeof(Call)));
  if (!std::in_range<std::int32_t>(distance))
    return fail("its dynamic loader is more than 2 GiB from ferry's library");
  return memory.store(comparison, Call{.distance = static_cast<std::int32_t>(distance)});
}

Result<Address> find_hook(const RemoteMemory& memory) {
  const std::optional<GuestMemory> guest = GuestMemory::find(memory);
  if (guest && guest->usage().loader_hook != 0) return guest->usage().loader_hook;
  return fail_transient(
      "it has not loaded ferry's library, without which it cannot move to another C library");
}

}  // namespace

// Before version 2.34 these names are links, and /proc shows their targets, such as libc-2.28.so.
bool is_c_library(const std::string& path) {
  const std::string name = last_name_of(path);
  return name == "libc.so.6" || name.starts_with("libc-2.");
}

bool is_dynamic_loader(const std::string& path) {
  const std::string name = last_name_of(path);
  return name == "ld-linux-x86-64.so.2" || name.starts_with("ld-2.");
}

std::vector<std::string> list_c_library(int pid, const std::string& libc_path) {
  const std::string libraries = parent_of(libc_path);
  std::vector<std::string> paths = list_iconv_modules(pid, libraries);
  for (const char* name : beside_libc) paths.push_back(libraries + "/" + name);
  std::erase_if(paths, [&](auto& path) { return access(seen_by(pid, path).c_str(), R_OK) != 0; });
  return paths;
}

Result<> install_c_library(int pid, const SoftwareFile& libc, const CarriedSoftware& carried) {
  const std::string directory =
      seen_by(pid, fmt::format("{}{:x}", c_library_directory_prefix, libc.digest));
  if (mkdir(directory.c_str(), 0755) != 0) return fail_errno("cannot store its C library");
  const std::vector<std::string> own = list_c_library(pid, libc.path);
  std::set<std::string> only_here(own.begin(), own.end());
  for (const SoftwareFile& member : carried.c_libraries.at(libc.digest)) {
    const std::string& path = member.path;
    only_here.erase(path);
    if (is_installed_for(pid, member)) continue;
    FERRY_TRY(write_member(*carried.copies.at(member), directory + "/" + last_name_of(path)));
    FERRY_TRY(mark_as_replaced(directory, path));
  }
  for (const std::string& path : only_here) FERRY_TRY(mark_as_replaced(directory, path));
  return {};
}

Result<> redirect_loader(const RemoteMemory& memory, Range loader_code, std::uint64_t libc_digest) {
  constexpr std::uint64_t code_bytes_max = 16 * mebibyte;
  const Address place = FERRY_TRY(find_hook(memory));
  const auto hook = FERRY_TRY(memory.load<LoaderHook>(place));
  if (hook.libc_digest == libc_digest) return {};  // at an earlier move
  Bytes code(std::min(loader_code.size, code_bytes_max));
  FERRY_TRY(memory.read(loader_code.start, code));
  const std::vector<std::size_t> offsets = find_ends_of_opens(as_text(code));
  if (offsets.empty()) {
    return fail(
        "the destination has another C library, and ferry cannot make this dynamic loader keep to "
        "its own; choose a node with the same C library");
  }
  for (const std::size_t offset : offsets)
    FERRY_TRY(replace_by_call(memory, loader_code.start + offset, hook.after_open));
  return memory.store(place, LoaderHook{hook.after_open, libc_digest, hook.id_offset});
}

Result<std::uint64_t> redirection_of(const RemoteMemory& memory) {
  const Address place = FERRY_TRY(find_hook(memory));
  return FERRY_TRY(memory.load<LoaderHook>(place)).libc_digest;
}

}  // namespace ferry::image
