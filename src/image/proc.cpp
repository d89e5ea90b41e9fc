#include "image/proc.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <climits>
#include <filesystem>
#include <set>

#include "image/hidden_children.h"

namespace ferry::image {

std::string proc_path(int pid, std::string_view name) {
  return fmt::format("/proc/{}/{}", pid, name);
}

Result<std::string> read_proc(int pid, std::string_view name) {
  return read_file(proc_path(pid, name));
}

Result<std::string> read_link(const std::string& path) {
  std::string target = link_target_at(AT_FDCWD, path);
  if (target.empty()) return fail_errno("cannot read {}", path);
  return target;
}

std::string seen_by(int pid, std::string_view path) {
  return fmt::format("/proc/{}/root{}", pid, path);
}

std::string link_target_at(int directory, const std::string& path) {
  std::array<char, PATH_MAX> target;
  const ssize_t size = readlinkat(directory, path.c_str(), target.data(), target.size());
  return {target.data(), static_cast<std::size_t>(std::max<ssize_t>(size, 0))};
}

Result<FilePaths> list_directory(const std::string& path) {
  FilePaths paths;
  std::error_code error;
  std::filesystem::directory_iterator entry(path, error);
  for (; !error && entry != decltype(entry)(); entry.increment(error)) paths.push_back(*entry);
  if (!error) return paths;
  errno = error.value();
  return fail_errno("cannot list {}", path);
}

std::vector<std::string> list_tree(int pid, const std::string& directory, std::error_code& error) {
  std::vector<std::string> paths{directory};
  const std::string source = seen_by(pid, directory);
  std::filesystem::recursive_directory_iterator entry(source, error);
  for (; !error && entry != decltype(entry)(); entry.increment(error))
    paths.push_back(directory + entry->path().native().substr(source.size()));
  return paths;
}

Result<std::vector<int>> list_proc(int pid, std::string_view directory) {
  std::vector<int> numbers;
  std::error_code error;
  std::filesystem::directory_iterator entry(proc_path(pid, directory), error);
  for (; !error && entry != decltype(entry)(); entry.increment(error)) {
    numbers.push_back(static_cast<int>(leading_number(entry->path().filename().native())));
  }
  if (error) return fail("cannot list {}: {}", proc_path(pid, directory), error.message());
  std::ranges::sort(numbers);
  return numbers;
}

Result<std::vector<int>> list_threads(int pid) {
  constexpr std::uint64_t io_worker_flag = 0x10;
  constexpr std::size_t flags_word = 6;  // after the name
  std::vector<int> threads = FERRY_TRY(list_proc(pid, "task"));
  std::erase_if(threads, [&](int thread) {
    if (thread == pid) return false;
    const std::string text = read_proc(pid, fmt::format("task/{}/stat", thread)).value_or("");
    const auto words = words_of(std::string_view(text).substr(text.rfind(')') + 1));
    return words.size() > flags_word && (leading_number(words[flags_word]) & io_worker_flag) != 0;
  });
  return threads;
}

std::vector<int> children_of(int pid) {
  std::vector<int> children;
  for (const int thread : list_proc(pid, "task").value_or(std::vector<int>())) {
    const std::string text = read_proc(pid, fmt::format("task/{}/children", thread)).value_or("");
    for (const std::string_view child : words_of(text))
      children.push_back(static_cast<int>(leading_number(child)));
  }
  return HiddenChildren::visible_children_of(pid).value_or(std::move(children));
}

std::vector<int> with_descendants(int pid) {
  std::vector<int> found{pid};
  std::set<int> known{pid};  // an orphan may be listed under both its parents
  for (std::size_t next = 0; next < found.size(); ++next) {
    for (const int child : children_of(found[next])) {
      if (known.insert(child).second) found.push_back(child);
    }
  }
  return found;
}

std::string_view value_after(std::string_view text, std::string_view label) {
  std::size_t start = text.find(label);
  while (start != text.npos && start != 0 && text[start - 1] != '\n') {
    start = text.find(label, start + 1);
  }
  if (start == text.npos) return {};
  const std::string_view line = text.substr(start, text.find('\n', start) - start);
  return line.substr(std::min(line.size(), line.find_first_not_of(" \t:", label.size())));
}

std::vector<std::string_view> lines_of(std::string_view text) {
  // Not split(), which looks at one character at a time: smaps runs to hundreds of kilobytes.
  std::vector<std::string_view> lines;
  for (std::size_t start = 0; start < text.size();) {
    const std::string_view line = text.substr(start, text.find('\n', start) - start);
    if (!line.empty()) lines.push_back(line);
    start += line.size() + 1;
  }
  return lines;
}

std::vector<std::string_view> words_of(std::string_view text) {
  // Not split(), which searches its separators for each character.
  const auto is_space = [](char each) { return each == ' ' || each == '\t' || each == '\n'; };
  std::vector<std::string_view> words;
  for (const char* start = text.begin(); start != text.end();) {
    const char* const end = std::find_if(start, text.end(), is_space);
    if (end != start) words.emplace_back(start, end);
    start = std::find_if_not(end, text.end(), is_space);
  }
  return words;
}

std::uint64_t leading_number(std::string_view text, int base) {
  if (text.starts_with('-')) return -leading_number(text.substr(1), base);
  if (text.starts_with("0x")) text.remove_prefix(2);
  std::uint64_t number = 0;
  std::from_chars(text.data(), text.data() + text.size(), number, base);
  return number;
}

Result<std::vector<std::uint64_t>> read_stat(int pid) {
  constexpr std::size_t fields_min = 52;
  const std::string text = FERRY_TRY(read_proc(pid, "stat"));
  std::vector<std::uint64_t> fields(3);  // skips the name in brackets, which may hold anything
  for (const auto word : words_of(std::string_view(text).substr(text.rfind(')') + 1))) {
    fields.push_back(leading_number(word));
  }
  if (fields.size() < fields_min) return fail("{} is too short", proc_path(pid, "stat"));
  return fields;
}

Result<std::uint64_t> read_auxiliary_value(int pid, std::uint64_t type) {
  const std::string vector = FERRY_TRY(read_proc(pid, "auxv"));
  std::array<std::uint64_t, 2> entry{};
  for (std::size_t at = 0; at + sizeof entry <= vector.size(); at += sizeof entry) {
    std::memcpy(entry.data(), &vector[at], sizeof entry);
    if (entry[0] == type) return entry[1];
  }
  return 0;
}

const std::string& boot_id() {
  static const std::string id = read_file("/proc/sys/kernel/random/boot_id").value_or("");
  return id;
}

std::string mapping_limit_hint(int pid, int error_number) {
  constexpr std::uint64_t margin = 8;  // a call may need a few mappings at once
  std::string hint;
  if (error_number == ENOMEM) {
    const std::uint64_t count = lines_of(read_proc(pid, "maps").value_or("")).size();
    const std::uint64_t limit =
        leading_number(read_file("/proc/sys/vm/max_map_count").value_or(""));
    if (limit > 0 && count + margin >= limit)
      hint =
          fmt::format(" beside its {} mappings; raise vm.max_map_count, which is {}", count, limit);
  }
  errno = error_number;
  return hint;
}

}  // namespace ferry::image
