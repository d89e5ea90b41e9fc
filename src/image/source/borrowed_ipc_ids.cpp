#include "image/source/borrowed_ipc_ids.h"

#include <link.h>
#include <unistd.h>

#include "image/file_ids/guest_memory.h"
#include "image/file_ids/loader.h"
#include "image/proc.h"

namespace ferry::image {
namespace {

struct Kind {
  const char* table;
  std::string_view words;
  std::string_view getter;
  std::array<std::string_view, 2> users;
  bool in_libraries = true;  // UCX has one library that gets segments, and another that uses them
};

constexpr std::array<Kind, 3> kinds{
    {{"/proc/sysvipc/sem", "semaphore set", "semget", {"semop", "semtimedop"}},
     {"/proc/sysvipc/msg", "message queue", "msgget", {"msgsnd", "msgrcv"}},
     {"/proc/sysvipc/shm", "shared memory segment", "shmget", {"shmat", "shmat"}, false}}};

// The id of one that is the user's, or open to others. The table's first line names its columns.
std::optional<std::uint64_t> find_usable_id(const Kind& kind) {
  const std::string table = read_file(kind.table).value_or("");
  const std::vector<std::string_view> lines = lines_of(table);
  if (lines.empty()) return std::nullopt;
  const std::vector<std::string_view> names = words_of(lines.front());
  const std::size_t owner = std::ranges::find(names, "uid") - names.begin();
  for (const std::string_view line : std::span(lines).subspan(1)) {
    const std::vector<std::string_view> words = words_of(line);
    if (words.size() > owner && (leading_number(words[owner]) == geteuid() ||
                                 (leading_number(words.at(2), 8) & (S_IRWXG | S_IRWXO)) != 0))
      return leading_number(words.at(1));
  }
  return std::nullopt;
}

// The names of a loaded file's dynamic symbols, each with its zero byte.
Result<std::string> read_symbol_names(const RemoteMemory& memory, Address address) {
  constexpr std::uint64_t bytes_max = 256 * mebibyte;
  const auto file = FERRY_TRY(memory.load<link_map>(address));
  Range table;
  for (auto next = reinterpret_cast<Address>(file.l_ld);; next += sizeof(Elf64_Dyn)) {
    const auto entry = FERRY_TRY(memory.load<Elf64_Dyn>(next));
    if (entry.d_tag == DT_NULL) break;
    if (entry.d_tag == DT_STRTAB) table.start = entry.d_un.d_ptr;
    if (entry.d_tag == DT_STRSZ) table.size = std::min(entry.d_un.d_val, bytes_max);
  }
  if (table.start < file.l_addr) table.start += file.l_addr;  // unless the loader has done that
  std::string names(table.size, '\0');
  FERRY_TRY(memory.read(table.start, std::as_writable_bytes(std::span(names))));
  return names;
}

// The program counts even if it gets ids too. That cannot hold for libraries and the system's
// programs, since the C library and Perl have all the calls.
Result<bool> borrows_ids(int pid, const Kind& kind) {
  const RemoteMemory memory = FERRY_TRY(RemoteMemory::open(pid));
  const std::optional<GuestMemory> guest = GuestMemory::find(memory);
  if (!guest) return false;
  bool counts_with_getter = !FERRY_TRY(read_link(proc_path(pid, "exe"))).starts_with("/usr/bin/");
  for (const Address map : FERRY_TRY(list_link_maps(memory, guest->usage().first_link_map))) {
    const std::string names = read_symbol_names(memory, map).value_or("");
    const auto has = [&](std::string_view name) {
      return names.find(fmt::format("{0}{1}{0}", '\0', name)) != names.npos;
    };
    if (std::ranges::any_of(kind.users, has) && (counts_with_getter || !has(kind.getter)))
      return true;
    counts_with_getter = false;
    if (!kind.in_libraries) break;
  }
  return false;
}

}  // namespace

std::string find_object_for_borrowed_id(int pid) {
  for (const Kind& kind : kinds) {
    const std::optional<std::uint64_t> id = find_usable_id(kind);
    if (id && borrows_ids(pid, kind).value_or(false))
      return fmt::format("System V {} with the id {}", kind.words, *id);
  }
  return "";
}

}  // namespace ferry::image
