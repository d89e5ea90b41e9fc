#include "image/home/history_file.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/codec.h"
#include "base/directories.h"
#include "base/log.h"
#include "base/random.h"
#include "image/files/file.h"
#include "image/files/sync.h"
#include "image/local/in_time.h"
#include "image/local/paths.h"
#include "image/wire.h"

namespace ferry::image::home {
namespace {

constexpr int history_format = 1;

template <class Value>
struct NamedValue {
  std::string path;
  Value value;
};

template <class Value>
std::vector<NamedValue<Value>> to_list(const std::map<std::string, Value>& values) {
  std::vector<NamedValue<Value>> list;
  list.reserve(values.size());
  for (const auto& [path, value] : values) list.push_back({path, value});
  return list;
}

template <class Value>
std::map<std::string, Value> to_map(const std::vector<NamedValue<Value>>& list) {
  std::map<std::string, Value> values;
  for (const auto& [path, value] : list) values.emplace_hint(values.end(), path, value);
  return values;
}

struct SavedHistory {
  std::vector<std::string> changed;
  std::vector<NamedValue<FileState>> written;
  std::vector<NamedValue<FileState>> restored;
  std::vector<NamedValue<FileState>> named;
  std::vector<local::Ledger::Line> ledger;
  std::vector<NamedValue<Duration>> directories;
};

Result<> replace_durably(const std::string& path, ByteView bytes, Needed needed) {
  FERRY_TRY(make_private_directories(local::directory_of(path)));
  const std::string draft = fmt::format("{}.{:x}", path, random_number());
  const Fd file = FERRY_TRY(open_file(draft, O_WRONLY | O_CREAT | O_EXCL));
  FERRY_TRY(write_all(file.get(), bytes));
  if ((needed == Needed::after_failure && fsync(file.get()) != 0) ||
      rename(draft.c_str(), path.c_str()) != 0)
    return fail_errno("cannot write it out");
  return sync_files({path});
}

}  // namespace

std::string history_path(const std::string& prefix, const std::string& first_node,
                         const std::string& root) {
  const std::string subject = first_node + ':' + root;
  return fmt::format("{}.{:016x}.history{}", prefix, digest_of(as_bytes(subject)), history_format);
}

History load_history(const std::string& path) {
  const auto saved =
      local::in_time([path] { return read_file(path); }).and_then([](const auto& text) {
        return decode<SavedHistory>(as_bytes(text));
      });
  if (!saved && !is_missing(saved)) log_warning("files: {}: {}", path, saved.error().message);
  if (!saved) return {};
  return {{saved->changed.begin(), saved->changed.end()},
          to_map(saved->written),
          to_map(saved->restored),
          to_map(saved->named),
          local::Ledger(saved->ledger),
          to_map(saved->directories)};
}

void save_history(const std::string& path, const History& history, Needed needed) {
  const auto& [changed, written, restored, named, ledger, directories] = history;
  const SavedHistory flat{{changed.begin(), changed.end()},
                          to_list(written),
                          to_list(restored),
                          to_list(named),
                          ledger.lines(),
                          to_list(directories)};
  const Result<> saved = local::in_time(
      [path, bytes = encode(flat), needed] { return replace_durably(path, bytes, needed); });
  if (!saved) log_warning("files: {}: {}", path, saved.error().message);
}

}  // namespace ferry::image::home
