#include "redis/command_docs.h"

#include <absl/strings/ascii.h>

#include <map>
#include <ranges>
#include <set>
#include <string>
#include <vector>

#include "base/check.h"

namespace neap::redis {
namespace {

struct Argument {
  std::string name;
  std::string_view type;
  std::string_view token;
  bool optional = false;
  bool multiple = false;
  std::vector<Argument> parts;
};

struct Doc {
  std::string_view name;
  std::string_view group;
  std::string_view summary;
  std::vector<Argument> arguments;
  std::vector<const Doc*> subcommands;
};
using Docs = std::map<std::string_view, Doc>;

bool Skip(std::string_view& text, std::string_view prefix) {
  while (text.starts_with(' ')) text.remove_prefix(1);
  if (!text.starts_with(prefix)) return false;
  text.remove_prefix(prefix.size());
  return true;
}

std::string_view TakeUntil(std::string_view& text, std::string_view ends) {
  const std::string_view word = text.substr(0, text.find_first_of(ends));
  NEAP_CHECK(!word.empty());
  text.remove_prefix(word.size());
  return word;
}

Argument Join(std::string_view type, std::vector<Argument> parts) {
  if (parts.size() == 1) return std::move(parts[0]);
  std::string name = fmt::format("{}-{}", parts.at(0).name, type);
  return {.name = std::move(name), .type = type, .parts = std::move(parts)};
}

Argument ToArgument(std::string_view word) {
  std::string name = absl::AsciiStrToLower(std::string(word));
  if (!absl::ascii_islower(word[0])) return {std::move(name), "pure-token", word};
  const bool key = word.ends_with("key") || word == "source" || word == "destination";
  return {std::move(name), key ? "key" : "string"};
}

std::vector<Argument> TakeArguments(std::string_view& text) {
  std::vector<Argument> all;
  while (text.find_first_of("|]):") != 0) {
    if (const bool optional = Skip(text, "["); optional || Skip(text, "(")) {
      std::vector<Argument> choices;
      while (choices.empty() || Skip(text, "|"))
        choices.push_back(Join("block", TakeArguments(text)));
      NEAP_CHECK(Skip(text, optional ? "]" : ")"));
      all.emplace_back(Join("oneof", std::move(choices))).optional = optional;
    } else {
      all.push_back(ToArgument(TakeUntil(text, " |]):.")));
    }
    if (Skip(text, "...")) all.back().multiple = true;
  }
  return all;
}

Docs Parse(std::string_view manual) {
  Docs docs;
  std::string_view group;
  for (const auto each : std::views::split(manual, '\n')) {
    std::string_view line(each.begin(), each.end());
    if (Skip(line, "# ")) {
      group = line;
    } else if (!line.empty()) {
      const std::string_view name = TakeUntil(line, " :");
      Doc& doc = docs[name] = {.name = name, .group = group, .arguments = TakeArguments(line)};
      NEAP_CHECK(Skip(line, ": "));
      doc.summary = line;
      if (const std::size_t bar = name.find('|'); bar != std::string_view::npos)
        docs.at(name.substr(0, bar)).subcommands.push_back(&doc);
    }
  }
  return docs;
}

std::size_t CountFilled(const auto&... lists) { return ((lists.empty() ? 0 : 1) + ...); }

void WriteField(std::string_view name, std::string_view value, Writer& reply) {
  reply.Bulk(name);
  reply.Bulk(value);
}

void WriteArguments(const std::vector<Argument>& arguments, Writer& reply) {
  if (arguments.empty()) return;
  reply.Bulk("arguments");
  reply.Array(arguments.size());
  for (const Argument& argument : arguments) {
    std::vector<std::string_view> flags;
    if (argument.optional) flags.emplace_back("optional");
    if (argument.multiple) flags.emplace_back("multiple");
    reply.Map(2 + CountFilled(argument.token, flags, argument.parts));
    WriteField("name", argument.name, reply);
    WriteField("type", argument.type, reply);
    if (!argument.token.empty()) WriteField("token", argument.token, reply);
    if (!flags.empty()) {
      reply.Bulk("flags");
      reply.Set(flags.size());
      for (const std::string_view flag : flags) reply.Status(flag);
    }
    WriteArguments(argument.parts, reply);
  }
}

void WriteDocs(const std::vector<const Doc*>& docs, Writer& reply) {
  reply.Map(docs.size());
  for (const Doc* const doc : docs) {
    reply.Bulk(doc->name);
    reply.Map(2 + CountFilled(doc->arguments, doc->subcommands));
    WriteField("summary", doc->summary, reply);
    WriteField("group", doc->group, reply);
    WriteArguments(doc->arguments, reply);
    if (doc->subcommands.empty()) continue;
    reply.Bulk("subcommands");
    WriteDocs(doc->subcommands, reply);
  }
}

}  // namespace

void ReplyDocs(Args names, Writer& reply) {
  static const Docs all = Parse(CommandManual());
  std::set<std::string_view> named;
  for (const std::string_view name : names) {
    const auto found = all.find(absl::AsciiStrToLower(std::string(Excerpt(name))));
    if (found != all.end()) named.insert(found->first);
  }
  std::vector<const Doc*> wanted;
  for (const auto& [name, doc] : all) {
    if (names.empty() ? name.find('|') == std::string_view::npos : named.contains(name))
      wanted.push_back(&doc);
  }
  WriteDocs(wanted, reply);
}

}  // namespace neap::redis
