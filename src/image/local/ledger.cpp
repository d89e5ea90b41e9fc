#include "image/local/ledger.h"

#include <sys/stat.h>

#include <algorithm>
#include <array>

#include "image/wire.h"

namespace ferry::image::local {
namespace {

bool comes_first(const Ledger::Line& one, const Ledger::Line& other) {
  return one.version != other.version ? one.version < other.version : one.count > other.count;
}

}  // namespace

Version version_of(const std::string& path, std::uint32_t mode, Duration modified,
                   std::uint64_t contents_digest) {
  // A copy with another owner loses the bits above the rights.
  const std::array<std::uint64_t, 3> state{
      mode & (S_IFMT | ACCESSPERMS), static_cast<std::uint64_t>(modified.count()), contents_digest};
  return {digest_of(as_bytes(path)),
          S_ISDIR(mode) ? 0 : digest_of(std::as_bytes(std::span(state)))};
}

Ledger::Ledger(std::vector<Line> lines) : lines_(std::move(lines)) {
  if (!std::ranges::is_sorted(lines_, comes_first)) std::ranges::stable_sort(lines_, comes_first);
  keep_highest();
}

void Ledger::keep_highest() {
  lines_.erase(std::ranges::unique(lines_, {}, &Line::version).begin(), lines_.end());
}

std::uint32_t Ledger::count_of(Version version) const {
  const auto line = std::ranges::lower_bound(lines_, version, {}, &Line::version);
  return line != lines_.end() && line->version == version ? line->count : 0;
}

void Ledger::merge(const Ledger& other) {
  const auto added = lines_.insert(lines_.end(), other.lines_.begin(), other.lines_.end());
  std::ranges::inplace_merge(lines_, added, comes_first);
  keep_highest();
}

Ledger Ledger::news_from(std::vector<Version> found) const {
  std::vector<Version> known;
  known.reserve(lines_.size());
  for (const Line& line : lines_) known.push_back(line.version);
  return news_from(std::move(found), known);
}

Ledger Ledger::news_from(std::vector<Version> found, const std::vector<Version>& gone) const {
  std::ranges::sort(found);
  std::vector<Line> news;
  for (const Version version : found) {
    const std::uint32_t count = count_of(version);
    if (count % 2 == 0 && count != removed_for_good) news.push_back({version, count + 1});
  }
  for (const Version version : gone) {
    const std::uint32_t count = count_of(version);
    if (count % 2 == 1 && !std::ranges::binary_search(found, version))
      news.push_back({version, count + 1});
  }
  return Ledger(std::move(news));
}

Ledger Ledger::news_since(const Ledger& earlier) const {
  Ledger news;
  std::ranges::set_difference(lines_, earlier.lines_, std::back_inserter(news.lines_), comes_first);
  return news;
}

Ledger Ledgers::of(const std::string& root) const {
  const std::scoped_lock lock(mutex_);
  const auto found = ledgers_.find(root);
  return found != ledgers_.end() ? found->second : Ledger();
}

void Ledgers::add(const std::string& root, const Ledger& news) {
  const std::scoped_lock lock(mutex_);
  ledgers_[root].merge(news);
}

void Ledgers::note_copy(DiskCopy copy) {
  const std::scoped_lock lock(mutex_);
  last_copy_ = std::move(copy);
}

DiskCopy Ledgers::last_copy() const {
  const std::scoped_lock lock(mutex_);
  return last_copy_;
}

std::vector<std::string> Ledgers::roots() const {
  const std::scoped_lock lock(mutex_);
  std::vector<std::string> roots;
  for (const auto& [root, ledger] : ledgers_) {
    if (!ledger.lines().empty()) roots.push_back(root);
  }
  return roots;
}

}  // namespace ferry::image::local
