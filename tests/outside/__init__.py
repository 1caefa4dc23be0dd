"""A client and a checker written from docs/wire-format.md. They share no code with the product."""
