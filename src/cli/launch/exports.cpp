#include "cli/launch/exports.h"

#include <algorithm>
#include <filesystem>

#include "base/fd.h"
#include "base/text.h"
#include "image/path_text.h"

namespace ferry::cli {
namespace {

std::string as_in_export_table(std::string_view path) {
  std::string text;
  for (const unsigned char byte : path) {
    const bool is_plain = byte > ' ' && byte != '"' && byte != '#' && byte != '\\';
    text += is_plain ? std::string(1, static_cast<char>(byte)) : fmt::format("\\{:03o}", byte);
  }
  return text;
}

}  // namespace

// exportfs keeps that table. Each line begins with a path and a tab.
bool is_exported(const std::string& directory) {
  std::error_code missing;
  const std::string real =
      as_in_export_table(std::filesystem::canonical(directory, missing).native());
  const std::string table = read_file("/var/lib/nfs/etab").value_or("");
  return std::ranges::any_of(split(table, "\n"), [&](std::string_view line) {
    return image::is_within(real, line.substr(0, line.find('\t')));
  });
}

}  // namespace ferry::cli
