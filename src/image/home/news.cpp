#include "image/home/news.h"

#include "image/home/history_file.h"
#include "image/home/planning.h"
#include "image/local/changes.h"
#include "image/local/paths.h"

namespace ferry::image::home {
namespace {

void add_news(const FindPrefixes& of_other_jobs, const std::string& first_node,
              const std::string& root, const FileStates& written, const FileStates& before = {},
              const FileStates& restored = {}) {
  if (written.empty() && restored.empty()) return;
  for (const std::string& prefix : of_other_jobs()) {
    const std::string path = history_path(prefix, first_node, root);
    History earlier = load_history(path);
    History news{.written = written, .restored = restored, .ledger = earlier.ledger};
    for (const auto& [name, state] : written) {
      const FileState* replaced = find(before, name);
      const FileState* last = find(earlier.written, name);
      // A chain of returns replaces the version with which it began.
      const bool goes_on = replaced != nullptr && last != nullptr && earlier.named.contains(name) &&
                           have_equal_contents(*last, *replaced);
      if (replaced != nullptr && !goes_on) news.named[name] = *replaced;
    }
    news.written.merge(earlier.written);
    news.restored.merge(earlier.restored);
    news.named.merge(earlier.named);
    save_history(path, news);
  }
}

}  // namespace

void leave_news(const FindPrefixes& of_other_jobs, const std::string& root,
                const Versions& versions, const History& delivered) {
  FileStates written = delivered.written;
  std::erase_if(written, [&](const auto& file) {
    return is_directory(&file.second) || !versions.before.contains(file.first);
  });
  add_news(of_other_jobs, "", root, written, versions.before, delivered.restored);
}

FileStates restored_by_others(const std::string& prefix, const std::string& root) {
  return load_history(history_path(prefix, "", root)).restored;
}

std::optional<Versions> heed_news(const std::string& prefix, const std::string& root,
                                  const Versions& versions) {
  std::optional<Versions> rest;
  const History news = load_history(history_path(prefix, "", root));
  for (const auto& [path, later] : news.written) {
    const FileState* before = find(versions.before, path);
    const FileState* after = find(versions.after, path);
    const FileState* replaced = find(news.named, path);
    if (before == nullptr || after == nullptr || replaced == nullptr || is_directory(after) ||
        !is_unchanged(*before, *after) || !have_equal_contents(*replaced, *after))
      continue;
    const auto here = local::read_state(local::joined(root, path)).value_or(std::nullopt);
    if (!here || !have_equal_contents(*here, later)) continue;
    if (!rest) rest = versions;
    rest->before.erase(path);
    rest->after.erase(path);
  }
  return rest;
}

void note_given_up(const FindPrefixes& of_other_jobs, const std::string& root,
                   const Versions& versions, const Versions& base) {
  std::vector<local::Ledger::Line> lines;
  for (const FileStates* earlier : {&versions.before, &base.before}) {
    for (const auto& [path, before] : *earlier) {
      const FileState* after = find(versions.after, path);
      if (after == nullptr || !have_equal_contents(before, *after))
        lines.push_back({version_of(path, before), local::Ledger::removed_for_good});
    }
  }
  if (lines.empty()) return;
  for (const std::string& prefix : of_other_jobs()) {
    const std::string path = history_path(prefix, "", root);
    History news = load_history(path);
    news.ledger.merge(local::Ledger(lines));
    save_history(path, news, Needed::at_once);
  }
}

std::optional<Versions> heed_given_up(const std::string& prefix, const std::string& root,
                                      const Versions& versions, std::set<std::string>& removed) {
  const local::Ledger given_up = load_history(history_path(prefix, "", root)).ledger;
  if (given_up.lines().empty()) return std::nullopt;
  const Result<RealFiles> real = RealFiles::open(root);
  std::optional<Versions> rest;
  for (const auto& [path, before] : versions.before) {
    const FileState* after = find(versions.after, path);
    if (!real || after == nullptr || !is_unchanged(before, *after) ||
        !given_up.is_removed(version_of(path, before)))
      continue;
    const std::optional<FileState> here = real->stat(path).value_or(std::nullopt);
    if (!here) removed.insert(path);
    if (!here || is_directory(after)) continue;
    if (!rest) rest = versions;
    rest->before.erase(path);
    rest->after.erase(path);
  }
  return rest;
}

FileStates outdated_duplicates(const std::string& prefix, const std::string& root,
                               const Versions& versions) {
  FileStates restored = restored_by_others(prefix, root);
  std::erase_if(restored, [&](const auto& file) {
    const auto& [path, duplicate] = file;
    if (is_directory(&duplicate) || !versions.ledger.is_removed(version_of(path, duplicate)))
      return true;
    const auto here = local::read_state(local::joined(root, path)).value_or(std::nullopt);
    return !here || here->modified != duplicate.modified || !have_equal_contents(*here, duplicate);
  });
  return restored;
}

void note_settled(const FindPrefixes& of_other_jobs, const local::Record& record,
                  FileStates named) {
  std::erase_if(named, [](const auto& file) { return is_directory(&file.second); });
  add_news(of_other_jobs, record.home_node, record.root, named);
}

FileStates output_of_earlier_jobs(const std::string& prefix, const local::Record& record,
                                  const FileStates& own) {
  FileStates named = load_history(history_path(prefix, record.home_node, record.root)).written;
  std::erase_if(named, [&](const auto& file) {
    const FileState* ours = find(own, file.first);
    return file.second.modified >= record.started ||
           (ours != nullptr && ours->modified <= file.second.modified);
  });
  return named;
}

}  // namespace ferry::image::home
