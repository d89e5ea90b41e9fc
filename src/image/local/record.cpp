#include "image/local/record.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include "base/codec.h"
#include "image/files/file.h"
#include "image/local/guarded.h"
#include "image/local/paths.h"
#include "image/wire.h"

namespace ferry::image::local {
namespace {

// On the disk, each piece of data follows one of these.
struct Header {
  std::uint32_t version = 0;
  std::uint32_t size = 0;
  std::uint64_t digest = 0;
};

Result<> write_piece(int file, ByteView bytes) {
  const Header header{store_format_version, static_cast<std::uint32_t>(bytes.size()),
                      digest_of(bytes)};
  FERRY_TRY(write_all(file, encode(header)));
  return write_all(file, bytes);
}

template <class T>
Result<> write_pieces(int file, const std::vector<T>& items) {
  constexpr std::ptrdiff_t piece_count_max = 4096;
  for (auto first = items.begin(); first != items.end();) {
    const auto end = first + std::min(piece_count_max, items.end() - first);
    FERRY_TRY(write_piece(file, encode(std::vector(first, end))));
    first = end;
  }
  return {};
}

template <class T>
Result<T> take_piece(ByteView& rest, const std::string& path) {
  if (rest.size() < sizeof(Header)) return fail("{} is damaged: it is too short", path);
  const auto header = FERRY_TRY(decode<Header>(rest.first(sizeof(Header))));
  if (header.version != store_format_version) {
    return fail("{} has the format {}, and this ferry reads only {}; use the ferry that made it",
                path, header.version, store_format_version);
  }
  rest = rest.subspan(sizeof(Header));
  const ByteView bytes = rest.first(std::min<std::size_t>(header.size, rest.size()));
  rest = rest.subspan(bytes.size());
  if (digest_of(bytes) != header.digest) return fail("{} is damaged: its digest is wrong", path);
  return decode<T>(bytes);
}

}  // namespace

std::string original_of(const std::string& path, const std::vector<Alias>& aliases) {
  for (const Alias& alias : aliases) {
    if (is_within(path, alias.path)) return joined(alias.original, relative_to(path, alias.path));
  }
  return path;
}

std::string StoredRoot::top() const {
  return is_file ? directory_of(record.root) : record.root;
}

bool StoredRoot::lies_outside() const {
  return directory_of(directory) != record.root;
}

std::string StoredRoot::host_path(const std::string& path) const {
  return joined(tree(), relative_to(path, top()));
}

const StoredRoot* root_of(const std::string& path, const std::vector<StoredRoot>& roots) {
  const StoredRoot* innermost = nullptr;
  for (const StoredRoot& root : roots) {
    if (is_within(path, root.record.root)) innermost = &root;
  }
  return innermost;
}

Result<StoredRoot> read_stored_root(const std::string& directory) {
  const std::string path = directory + "/record";
  const std::string text = FERRY_TRY(read_guarded(path));
  ByteView rest = as_bytes(text);
  StoredRoot root{directory, FERRY_TRY(take_piece<Record>(rest, path))};
  // Release 0.3 and earlier ones wrote only the first piece.
  if (!rest.empty()) root.is_file = FERRY_TRY(take_piece<bool>(rest, path));
  return root;
}

Result<> write_record(const StoredRoot& root, int directory) {
  const std::string draft = root.file(unfinished_mark);
  const Fd file = FERRY_TRY(open_guarded(draft, O_WRONLY));
  FERRY_TRY(write_piece(file.get(), encode(root.record)));
  FERRY_TRY(write_piece(file.get(), encode(root.is_file)));
  if (fsync(file.get()) != 0 || renameat(directory, unfinished_mark, directory, "record") != 0 ||
      fsync(directory) != 0)
    return fail_errno("cannot write out {}/record", root.directory);
  return {};
}

Result<> append_states(int file, const std::vector<StateChange>& changes) {
  return write_pieces(file, changes);
}

Result<FileStates> read_states(const std::string& path) {
  const std::string text = FERRY_TRY(read_guarded(path));
  FileStates states;
  for (ByteView rest = as_bytes(text); !rest.empty();) {
    for (const auto& [name, state] : FERRY_TRY(take_piece<std::vector<StateChange>>(rest, path))) {
      if (state) {
        states[name] = *state;
      } else {
        erase_tree(states, name);
      }
    }
  }
  return states;
}

// The last piece may be under way, or cut short by a loss of power.
Result<Ledger> read_ledger(const StoredRoot& root) {
  const std::string path = root.file("ledger");
  const std::string text = FERRY_TRY(read_guarded(path));
  std::vector<Ledger::Line> lines = root.departures->of(root.record.root).lines();
  for (ByteView rest = as_bytes(text);
       const auto piece = take_piece<std::vector<Ledger::Line>>(rest, path);)
    lines.insert(lines.end(), piece->begin(), piece->end());
  return Ledger(std::move(lines));
}

Result<Fd> lock_ledger(const StoredRoot& root) {
  Fd file = FERRY_TRY(open_guarded(root.file("ledger"), O_WRONLY | O_APPEND));
  if (flock(file.get(), LOCK_EX) != 0) return fail_errno("cannot lock {}", root.file("ledger"));
  return file;
}

Result<> append_ledger(int file, const Ledger& news) {
  const off_t end = lseek(file, 0, SEEK_END);
  const Result<> written = write_pieces(file, news.lines());
  if (!written) std::ignore = ftruncate(file, end);
  return written;
}

Result<FileStates> read_passed(const StoredRoot& root) {
  Result<FileStates> passed = read_states(root.file("passed"));
  return is_missing(passed) ? FileStates() : std::move(passed);
}

Result<> write_passed(const StoredRoot& root, const FileStates& passed) {
  const std::string draft = root.file("passed.new");
  const Fd file = FERRY_TRY(open_guarded(draft, O_WRONLY | O_CREAT | O_TRUNC));
  FERRY_TRY(append_states(file.get(), as_changes(passed)));
  if (fchmod(file.get(), S_IRUSR | S_IWUSR) != 0 || fsync(file.get()) != 0 ||
      !rename_guarded(draft, root.file("passed")))
    return fail_errno("cannot write out {}", root.file("passed"));
  return {};
}

std::vector<StateChange> as_changes(const FileStates& states) {
  std::vector<StateChange> changes;
  for (const auto& [path, state] : states) changes.push_back({path, state});
  return changes;
}

}  // namespace ferry::image::local
