#include "image/trace/smaps.h"

#include <sys/mman.h>
#include <sys/sysmacros.h>

#include <algorithm>

#include "image/proc.h"

namespace ferry::image {
namespace {

SmapsEntry parse_heading(std::string_view line) {
  const auto words = words_of(line);
  const Address start = leading_number(words.at(0), 16);
  const Address end = leading_number(words[0].substr(words[0].find('-') + 1), 16);
  return {.range = {start, end - start},
          .permissions = words.at(1),
          .offset = leading_number(words.at(2), 16),
          .device = parse_device(words.at(3), 16),
          .inode = leading_number(words.at(4)),
          .name = words.size() > 5 ? line.substr(words[5].data() - line.data()) : ""};
}

void parse_field(std::string_view line, SmapsEntry& entry) {
  const std::string_view label(line.begin(), std::ranges::find(line, ':'));
  const auto value = [&] {
    const auto is_value = [](char each) { return each != ':' && each != ' '; };
    return std::string_view(std::find_if(label.end(), line.end(), is_value), line.end());
  };
  const auto number = [&] { return leading_number(value()); };
  if (label == "Anonymous" || label == "Private_Hugetlb" || label == "Shared_Hugetlb") {
    entry.private_bytes += number() * kibibyte;
  } else if (label == "Swap") {
    entry.private_bytes += entry.swap_bytes = number() * kibibyte;
  } else if (label == "Rss") {
    entry.resident_bytes = number() * kibibyte;
  } else if (label == "LazyFree") {
    entry.lazily_freed_bytes = number() * kibibyte;
  } else if (label == "KernelPageSize") {
    entry.page_size_bytes = number() * kibibyte;
  } else if (label == "ProtectionKey") {
    entry.protection_key = number();
  } else if (label == "VmFlags") {
    entry.flags = value();
  }
}

}  // namespace

int SmapsEntry::protection() const {
  return (permissions[0] == 'r' ? PROT_READ : 0) | (permissions[1] == 'w' ? PROT_WRITE : 0) |
         (permissions[2] == 'x' ? PROT_EXEC : 0);
}

bool SmapsEntry::belongs_to_host() const {
  return of_kernel() || name == "[vsyscall]" || name == "[uprobes]" ||
         (range.start >= stub::code && range.end() <= stub::parking);
}

std::vector<SmapsEntry> parse_smaps(std::string_view text) {
  std::vector<SmapsEntry> entries;
  for (const std::string_view line : lines_of(text)) {
    if (line[0] < 'A' || line[0] > 'Z') {
      entries.push_back(parse_heading(line));
    } else {
      parse_field(line, entries.back());
    }
  }
  return entries;
}

std::uint64_t parse_device(std::string_view word, int base) {
  return makedev(leading_number(word, base), leading_number(word.substr(word.find(':') + 1), base));
}

}  // namespace ferry::image
