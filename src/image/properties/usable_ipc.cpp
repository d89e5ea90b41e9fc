#include "image/properties/usable_ipc.h"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "image/proc.h"

namespace ferry::image {
namespace {

struct Kind {
  const char* list;
  std::string_view words;
};

constexpr std::array<Kind, 3> kinds{{{"/proc/sysvipc/sem", "semaphore set"},
                                     {"/proc/sysvipc/msg", "message queue"},
                                     {"/proc/sysvipc/shm", "shared memory segment"}}};

using Words = std::vector<std::string_view>;

// An owner may change the mode. Root counts as any other user, or every daemon's object would bar
// its moves.
bool is_usable(const Words& columns, const Words& row) {
  const auto number = [&](std::string_view column, int base = 10) {
    return leading_number(row.at(std::ranges::find(columns, column) - columns.begin()), base);
  };
  const auto is_in = [&](std::string_view column) { return group_member(number(column)) != 0; };
  if (number("uid") == geteuid() || number("cuid") == geteuid()) return true;
  return (number("perms", 8) & (is_in("gid") || is_in("cgid") ? S_IRWXG : S_IRWXO)) != 0;
}

// A list's first line names its columns. The second column has the id.
std::string find_usable_object() {
  for (const Kind& kind : kinds) {
    const std::string list = read_file(kind.list).value_or("");
    const Words lines = lines_of(list);
    if (lines.empty()) continue;
    const Words columns = words_of(lines.front());
    for (const std::string_view line : std::span(lines).subspan(1)) {
      const Words row = words_of(line);
      if (row.size() == columns.size() && is_usable(columns, row))
        return fmt::format("{} with the id {}", kind.words, row[1]);
    }
  }
  return "";
}

std::string name_table() {
  return boot_id() + read_link("/proc/self/ns/ipc").value_or("");
}

}  // namespace

UsableIpc find_usable_ipc() {
  return {name_table(), find_usable_object()};
}

Result<> check_ipc_reachable(const UsableIpc& source, const AcceptedLosses& accepted) {
  if (source.object.empty() || source.table == name_table()) return {};
  return accepted.check(Loss::ipc_objects,
                        "it may know the System V {}, which stays on its node (ipcs lists such "
                        "objects, and ipcrm removes those that nobody needs)",
                        source.object);
}

}  // namespace ferry::image
