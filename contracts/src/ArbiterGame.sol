// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {IOptimismPortal} from "./OpStack.sol";
import {RootRelay} from "./RootRelay.sol";

/// @title An OP Stack dispute game whose dispute the arbiter has already decided.
/// @notice Only the root relay can create one, and it is resolved from its creation.
/// @dev The factory clones this contract. A clone appends its immutable arguments to the calldata of every call:
/// creator (20 bytes), root claim (32), L1 head (32), extra data, and the length of all this (2). The extra data is the
/// L2 block number (32) and the creation time (4), which costs 6,120 gas as code and would cost 110,000 as storage.
/// A relay of version 2 omits the time, and its games store it.
contract ArbiterGame {
    enum GameStatus {
        IN_PROGRESS,
        CHALLENGER_WINS,
        DEFENDER_WINS
    }

    uint256 private constant CREATOR_OFFSET = 0;
    uint256 private constant ROOT_CLAIM_OFFSET = 20;
    uint256 private constant L1_HEAD_OFFSET = 52;
    uint256 private constant EXTRA_DATA_OFFSET = 84;
    uint256 private constant TIME_OFFSET = 116;
    uint256 private constant LENGTH_WITHOUT_TIME = 118;
    uint256 private constant LENGTH_WITH_TIME = 122;

    RootRelay public immutable relay;
    uint32 public immutable gameType;
    /// @notice The portal's AnchorStateRegistry, which accepts only games that name it. Zero if the portal has none.
    address public immutable anchorStateRegistry;
    address private immutable _implementation = address(this);
    address private immutable _factory;
    IOptimismPortal private immutable _portal;

    /// @dev Both stay zero in the usual case, so that a game creates no storage slot.
    uint64 private _storedCreationTime;
    bool private _wasOtherTypeRespected;

    event Resolved(GameStatus indexed status);

    error GameNotInProgress();
    error UnauthorizedCreator();
    error UnexpectedCloneArguments();

    constructor(RootRelay relay_, address anchorStateRegistry_) {
        relay = relay_;
        gameType = relay_.gameType();
        anchorStateRegistry = anchorStateRegistry_;
        _factory = address(relay_.disputeGameFactory());
        _portal = relay_.portal();
    }

    /// @dev Not payable, so a factory that demands a bond for this game type cannot strand it here.
    function initialize() external {
        // The factory calls this once, and only on a new clone. So the arguments are those that it has written.
        require(msg.sender == _factory && gameCreator() == address(relay), UnauthorizedCreator());
        // A factory that has `gameArgs` for the type moves the extra data.
        uint256 length = _getArguments().length;
        require(length == LENGTH_WITH_TIME || length == LENGTH_WITHOUT_TIME, UnexpectedCloneArguments());
        if (length == LENGTH_WITHOUT_TIME) _storedCreationTime = uint64(block.timestamp);
        if (_portal.respectedGameType() != gameType) _wasOtherTypeRespected = true;
        emit Resolved(GameStatus.DEFENDER_WINS);
    }

    function wasRespectedGameTypeWhenCreated() external view returns (bool) {
        return !_wasOtherTypeRespected;
    }

    /// @notice Like every getter, this means something only for a game that the factory lists.
    function status() external view returns (GameStatus) {
        return address(this) == _implementation ? GameStatus.IN_PROGRESS : GameStatus.DEFENDER_WINS;
    }

    function resolvedAt() external view returns (uint64) {
        return createdAt();
    }

    function gameData() external view returns (uint32, bytes32, bytes memory) {
        return (gameType, rootClaim(), extraData());
    }

    /// @notice Reverts, like every game that is already resolved.
    function resolve() external pure returns (GameStatus) {
        revert GameNotInProgress();
    }

    /// @notice The name of `l2BlockNumber` in newer OP Stack releases.
    function l2SequenceNumber() external pure returns (uint256) {
        return l2BlockNumber();
    }

    function l1Head() external pure returns (bytes32) {
        return _readArgument(L1_HEAD_OFFSET);
    }

    function createdAt() public view returns (uint64) {
        bytes calldata arguments = _getArguments();
        return arguments.length == LENGTH_WITH_TIME ? uint32(bytes4(arguments[TIME_OFFSET:])) : _storedCreationTime;
    }

    function gameCreator() public pure returns (address) {
        return address(bytes20(_readArgument(CREATOR_OFFSET)));
    }

    function rootClaim() public pure returns (bytes32) {
        return _readArgument(ROOT_CLAIM_OFFSET);
    }

    function l2BlockNumber() public pure returns (uint256) {
        return uint256(_readArgument(EXTRA_DATA_OFFSET));
    }

    function extraData() public pure returns (bytes memory) {
        bytes calldata arguments = _getArguments();
        return arguments[EXTRA_DATA_OFFSET:arguments.length - 2];
    }

    function _readArgument(uint256 offset) private pure returns (bytes32) {
        return bytes32(_getArguments()[offset:]);
    }

    function _getArguments() private pure returns (bytes calldata) {
        uint256 length = uint16(bytes2(msg.data[msg.data.length - 2:]));
        return msg.data[msg.data.length - length:];
    }
}
