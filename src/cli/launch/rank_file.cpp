#include "cli/launch/rank_file.h"

#include <map>
#include <span>

#include "base/hostlist.h"
#include "base/text.h"

namespace ferry::cli {
namespace {

std::string_view without_letter(std::string_view text, std::string_view letters) {
  return text.substr(!text.empty() && letters.find(text.front()) != letters.npos ? 1 : 0);
}

// CORES, SOCKET:CORES or SOCKET:*. The numbers may follow an S and a C.
Result<protocol::CpuList> parse_part(std::string_view text) {
  protocol::CpuList list;
  if (const std::size_t colon = text.find(':'); colon != text.npos) {
    list.socket = parse_number<std::uint32_t>(without_letter(text.substr(0, colon), "Ss"));
    if (!list.socket) return fail("'{}' is no socket's number", text.substr(0, colon));
    text = without_letter(text.substr(colon + 1), "Cc");
    if (text == "*") return list;
  }
  list.numbers = FERRY_TRY(expand_ranges(text));
  return list;
}

// A comma or a semicolon begins a new part if a socket's number follows it.
Result<protocol::CpuList> parse_slot(std::string_view text) {
  if (text == "*") return protocol::CpuList{};
  std::vector<std::string> parts(1);
  for (const std::string_view piece : split(text, ",;")) {
    if (!parts.back().empty() && piece.find(':') != piece.npos) parts.emplace_back();
    parts.back().append(parts.back().empty() ? "" : ",").append(piece);
  }
  if (parts.front().empty()) return fail("'{}' names no core", text);
  protocol::CpuList list = FERRY_TRY(parse_part(parts.front()));
  for (const std::string& text_of_part : std::span(parts).subspan(1)) {
    const protocol::CpuList part = FERRY_TRY(parse_part(text_of_part));
    list.more.push_back({part.numbers, part.socket.value_or(0)});
  }
  return list;
}

}  // namespace

Result<std::vector<RankFileEntry>> parse_rank_file(std::string_view text) {
  std::map<std::uint32_t, RankFileEntry> by_rank;
  for (const std::string_view line : split(text, "\r\n")) {
    const std::vector<std::string_view> words = split(line.substr(0, line.find('#')), " \t\r=");
    if (words.empty()) continue;
    const bool has_form = words.size() == 5 && words[0] == "rank" && words[3].starts_with("slot");
    const auto rank = has_form ? parse_number<std::uint32_t>(words[1]) : std::nullopt;
    if (!rank) return fail("expected 'rank N=HOST slot=[SOCKET:]CORES', found '{}'", line);
    const RankFileEntry entry{std::string(words[2]), FERRY_TRY(parse_slot(words[4]))};
    if (!by_rank.emplace(*rank, entry).second) return fail("rank {} has two lines", *rank);
  }
  std::vector<RankFileEntry> entries;
  for (auto& [rank, entry] : by_rank) {
    if (rank != entries.size()) break;
    entries.push_back(std::move(entry));
  }
  if (entries.empty() || entries.size() < by_rank.size()) {
    return fail("rank {} has no line", entries.size());
  }
  return entries;
}

}  // namespace ferry::cli
