"""/v1/openapi.json, made from the types that the answers use."""

from typing import Any

import msgspec
from msgspec import Struct

from convoy.capabilities import VERSION
from convoy.web.v1 import routes
from convoy.web.v1.reads import Verdict

_TEXT = {"type": "string"}
_FILES = {"type": "array", "items": {"type": "string", "format": "binary"}}
_ID = {"name": "id", "in": "path", "required": True, "schema": _TEXT}
_KEY = {"name": "Idempotency-Key", "in": "header", "required": True, "schema": _TEXT}
_FORM = {
    "type": "object",
    "required": ["scenario"],
    "properties": {"scenario": _FILES, "file": _FILES, "set": {"type": "array", "items": _TEXT}},
}
_JSON: dict[str, Any] = {"application/json": {"schema": {"type": "object"}}}
_FILE: dict[str, Any] = {"application/octet-stream": {}}


def description() -> dict[str, Any]:
    kinds = routes.Batch, routes.Batches, routes.Status, Verdict, routes.Error
    references, schemas = msgspec.json.schema_components(kinds, ref_template="#/components/schemas/{name}")
    batch, batches, status, verdict, error = ({"application/json": {"schema": each}} for each in references)

    def operation(name: str, query: type[Struct], content: dict[str, Any], *more: object) -> dict[str, Any]:
        (shape,) = msgspec.json.schema_components([query])[1].values()
        keys = [{"name": key, "in": "query", "schema": each} for key, each in shape["properties"].items()]
        responses = {
            "200": {"description": "Done.", "content": content},
            "default": {"description": routes.Error.__doc__, "content": error},
        }
        return {
            "operationId": name,
            "summary": query.__doc__,
            "parameters": [*more, *keys],
            "responses": responses,
        }

    form = {"requestBody": {"required": True, "content": {"multipart/form-data": {"schema": _FORM}}}}
    return {
        "openapi": "3.1.0",
        "info": {"title": "Convoy", "version": VERSION},
        "security": [{"token": []}],
        "paths": {
            "/v1/batches": {
                "get": operation("batches", routes.NoQuery, batches) | {"summary": routes.Batches.__doc__},
                "post": operation("submit", routes.SubmitQuery, batch, _KEY) | form,
            },
            "/v1/status/{id}": {"get": operation("status", routes.StatusQuery, status, _ID)},
            "/v1/report/{id}": {"get": operation("report", routes.ReportQuery, verdict | _FILE, _ID)},
            "/v1/results/{id}": {"get": operation("results", routes.ResultQuery, _FILE, _ID)},
            "/v1/compare/{id}": {"get": operation("compare", routes.CompareQuery, _JSON, _ID)},
        },
        "components": {
            "schemas": schemas,
            "securitySchemes": {"token": {"type": "http", "scheme": "bearer"}},
        },
    }
