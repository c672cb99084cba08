find_package(nlohmann_json REQUIRED GLOBAL)
neap_part(model LONG_TESTS USES neap_engine neap_schedule nlohmann_json::nlohmann_json)
