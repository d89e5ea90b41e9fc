#include "cli/launch/shell_words.h"

#include <utility>

#include "base/text.h"

namespace ferry::cli {

Result<std::vector<std::string>> split_shell_words(std::string_view text, std::string_view quotes) {
  std::vector<std::string> words;
  bool in_word = false;
  char open_quote = 0;
  for (std::size_t at = 0; at < text.size(); ++at) {
    const char letter = text[at];
    const bool is_space = open_quote == 0 && std::isspace(static_cast<unsigned char>(letter)) != 0;
    if (!std::exchange(in_word, !is_space) && in_word) words.emplace_back();
    if (is_space) continue;
    if (open_quote == 0 ? quotes.find(letter) != quotes.npos : letter == open_quote) {
      open_quote = open_quote == 0 ? letter : '\0';
    } else {
      const bool escapes = letter == '\\' && open_quote != '\'' && at + 1 < text.size();
      words.back() += text[escapes ? ++at : at];
    }
  }
  if (open_quote != 0) return fail("a quote is not closed in: {}", text);
  return words;
}

std::vector<std::string> meaningful_lines(std::string_view text) {
  std::vector<std::string> lines;
  bool continues = false;
  for (const std::string_view line : split(text, "\r\n")) {
    const std::size_t start = line.find_first_not_of(" \t");
    if (start == line.npos || line[start] == '#') continue;
    if (!std::exchange(continues, line.ends_with('\\'))) lines.emplace_back();
    lines.back() += line;
    if (continues) lines.back().pop_back();
  }
  std::erase_if(lines, [](const std::string& line) { return split(line, " \t").empty(); });
  return lines;
}

}  // namespace ferry::cli
